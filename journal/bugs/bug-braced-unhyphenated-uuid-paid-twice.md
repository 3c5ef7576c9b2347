# A UUID of 32 digits in braces was paid again as a UETR

**Found by** a model that wrote none of the code.

**Symptom.** One transfer was paid with such a `TxId`, and again with that UUID as its UETR.

**Cause.** Both clients recognized braces only around the hyphenated form.

**Fix.** Both recognize this spelling, so its payment reserves the UETR. The column `uetr` accepts it too.

**Tests.** `a_uuid_of_32_digits_in_braces_is_not_paid_again_as_a_uetr` in `crates/cli/tests/payment_cases`, and the Python test of that name.

**Cost.** The reads and the reservation of any other UUID.

**Deleted or renamed since.** `a_uuid_of_32_digits_in_braces_is_not_paid_again_as_a_uetr`, in 8dd6f8ff.
