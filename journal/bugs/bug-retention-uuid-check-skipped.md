# With retention, a row with a used id skipped the check of its UUID

**Found by** a model that wrote none of the code, at f416cba.

**Symptom.** A later version of that row was paid twice, or a paid transfer was told that it needs a new id.

**Cause.** Only unsent rows had their UUID checked and reserved. With retention, the lookups run first, so a row with a used id had a status by then.

**Fix.** A row that would be rejected looks up [its aliases](bug-unhyphenated-uuid-paid-twice.md) too. A settled or withheld row reserves each UUID that those lookups would miss. The marker of a UUID within its transfer is the same in every field and spelling.

**Tests.** `a_row_with_a_used_id_has_its_uuid_checked_and_reserved` and `no_move_of_an_id_pays_or_rejects_a_paid_transfer_within_the_retention` in `crates/cli/tests/payment_cases`.

**Cost.** Up to four reads for each UUID of a rejected row.

**Deleted or renamed since.** `a_row_with_a_used_id_has_its_uuid_checked_and_reserved`, `no_move_of_an_id_pays_or_rejects_a_paid_transfer_within_the_retention`, in 8dd6f8ff.
