# An id that was added within one file was paid again

**Found by** a model that wrote none of the code.

**Symptom.** One file had a transaction and its resending with an added UETR. A later file with only the UETR was paid.

**Cause.** A row that repeated an id of its own file reserved nothing, and did not stop later rows.

**Fix.** It is [withheld like any other](bug-withheld-ids-paid-later.md).

**Tests.** `repeat_ids_within_a_message` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `repeat_ids_within_a_message`, in 8dd6f8ff.
