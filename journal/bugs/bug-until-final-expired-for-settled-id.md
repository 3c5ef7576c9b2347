# The repetition of a settled payment with an added UETR was reported as expired

**Found by** a model that wrote none of the code.

**Symptom.** `submit_until_final` raised `ExpiredError` for a payment that had settled under its reference.

**Cause.** Both libraries proved only the first id unused. That shows that this copy had no effect, but not that an earlier one had none.

**Fix.** An expiry needs the absence of every id. A receipt under any of them is the outcome, as it is for a submission.

**Tests.** `expired_repetition_with_an_added_id_finds_the_first_payment` in Rust and Python.

**Cost.** One more absence for an expired payment with two ids.

**Deleted or renamed since.** `expired_repetition_with_an_added_id_finds_the_first_payment`, in 526c6147.
