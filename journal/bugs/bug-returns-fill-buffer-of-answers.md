# Returns in progress could make a gateway refuse the answers to instant payments

**Found by** a model that read the gateway's code. Only a unit test has shown it.

**Symptom.** Once returns filled their share of `buffer_mib`, or used up `max_transactions_per_s`, a pacs.002 got 429.

**Cause.** All messages but payments had one share and one rate, although another bank can prompt returns that wait for the quota.

**Fix.** Answers have a rate and a sixteenth of the buffer of their own, and use the other messages' share beyond that.

**Test.** `returns_that_exhaust_a_limit_do_not_block_answers` in `crates/gateway/src/admission.rs`.

**Cost.** The other messages have three sixteenths of the buffer instead of four.
