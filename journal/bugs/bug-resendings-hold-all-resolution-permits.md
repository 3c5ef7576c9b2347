# Resent instant payments to a silent bank delayed all other resendings

**Found by** a model that read the sender's code, and reproduced by another.

**Symptom.** While a hub had resent 200 instant payments to a bank that did not answer, its resending of a settled one got `ACSC` after 5.3 s, when those timed out.

**Cause.** Only a first sending took its resolution from the feed. A resending polled for it with one of 128 permits, which it held until the deadline.

**Fix.** Without a free permit, a gateway looks the resolution up once, and then takes it from the feed. Several requests can wait for one resolution.

**Test.** `resendings_get_their_final_statuses_while_many_others_await_an_answer` in `crates/cli/tests/gateway/resendings.rs`. Its first form had to finish within a timeout of 60 s, and took 49 s on an overloaded host. Another model chose the present timeouts, and confirmed on real processes that they still fail without the fix.

**Cost.** Those resendings take one current lookup each.
