# An id that a frozen payer added was reported as rejected

**Found by** a model that wrote none of the code.

**Symptom.** A version with only that id was `RJCT`, with the advice to use a new id, although the payee had the money.

**Cause.** The reservation of a frozen payer consumes its id with the outcome `payer_frozen`. Only a settled reservation was recognized.

**Fix.** A reservation counts whatever its outcome.

**Tests.** `an_id_that_a_frozen_payer_added_is_not_rejected` in `crates/cli/tests/payment_cases`, and the enumeration with frozen payers.

**Cost.** None.

**Deleted or renamed since.** `an_id_that_a_frozen_payer_added_is_not_rejected`, in 8dd6f8ff.
