# A payment that was refused at a suspension settled after the resumption

**Found by** a model that wrote none of the code.

**Symptom.** A validator refused the payments that it had sealed when a change suspended it. After `--resume`, they were ordered and settled.

**Cause.** The API took a batch that fails the new committee's signature check for invalid for good. That holds after a replaced key, but the lanes keep a suspended member's batches.

**Fix.** Those transactions get no refusal. Their stream takes no further request, delivers its other answers, and ends with `UNAVAILABLE`, which means unknown. Clients resend the same bytes elsewhere.

**Test.** `payment_that_is_refused_at_a_suspension_is_not_ordered_after_the_resumption` in `crates/cli/tests/epochs/suspensions.rs`. Without the fix, 13 refused payments were in its log.
