# The advice for a long sequence paid a row twice

**Found by** a model that wrote none of the code.

**Symptom.** A client of 0.4.0 got no outcome for a row with a sequence of 17 digits. The rerun with this version [refused the row](bug-resaved-long-sequence-paid-twice.md), and advised a shorter sequence unless the statement showed the payment. The sender followed that advice, and the delayed attempt settled too.

**Cause.** The message took an absence from the statement as final. It also ignored that the sequence may be a rounded form of a paid one.

**Fix.** The message says not to change the sequence. It names `vatrena pay --sequence` with the original one, which the ledger executes at most once, whenever an earlier attempt arrives.

**Test.** `the_refusal_of_a_long_sequence_advises_no_new_sequence` in `crates/cli/tests/payment_cases`.

**Cost.** A rerun does not finish such a file. Each of its unpaid rows takes one command.
