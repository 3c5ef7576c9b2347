# A feed showed the duplicate of a settled payment as expired

**Found by** a model that wrote none of the code.

**Symptom.** `feed --include-rejected` printed `rejected (expired)` for a cancellation that had lost against its payment, and `rejected` for every other duplicate.

**Cause.** Every cancellation was described as expired, and every outcome but two as a rejection.

**Fix.** A duplicate has the status `duplicate`, whatever its operation.

**Tests.** `a_feed_shows_a_duplicate_as_neither_rejected_nor_expired` in `crates/cli/tests/payment_cases`.

**Cost.** `feed --json` has one more value of `status`.
