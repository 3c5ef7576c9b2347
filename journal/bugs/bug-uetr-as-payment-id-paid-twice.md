# A file was paid again when its heading `uetr` became `payment_id`

**Found by** a model that wrote none of the code.

**Symptom.** Every row was paid again, in either direction, even under one batch id.

**Cause.** A UETR and a reference with the same text are different claims.

**Fix.** A row whose `payment_id` is a UUID first reserves it as a UETR. The ledger executes either that reservation or a payment with the UETR, so concurrent runs are covered, and no row needs a read.

[A later fix](bug-unhyphenated-uuid-paid-twice.md) covers other spellings, fields and commands.

**Limits of this fix.** Earlier versions, `pay --reference` and Python make no such reservation. A dry run does not compare the two columns of one file.

**Test.** `a_uuid_is_paid_once_under_either_heading` in `crates/cli/tests/payment_cases`.

**Cost.** One more transaction for each such row, and with retention one more read.

**Deleted or renamed since.** `a_uuid_is_paid_once_under_either_heading`, in 8dd6f8ff.
