# Automatic rejections exhausted a bank's quota

**Found by** a model that wrote none of the code.

**Symptom.** Another bank sent thousands of unreadable instant payments a second. Five instances each rejected all of them, and the failures of the losers stopped the bank's own answers.

**Cause.** The other bank chose the number of those answers, and they shared the hub's rate, buffer and quota.

**Fix.** Each instance sends two a second, with a burst of 32, from a buffer of their own. The other payments time out. Nodes [no longer count a failed answer as a failure](bug-failed-acceptances-exhaust-payee-quota.md).

**Test.** `automatic_rejections_have_a_small_limit_of_their_own` in `crates/gateway/src/admission.rs`.

**Cost.** Beyond that rate, an unreadable instant payment ends with `AB05` after its timeout, and not with `FF01`.
