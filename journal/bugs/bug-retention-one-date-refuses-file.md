# With id retention, one bad date refused a whole pacs.008 file

**Found by** a model that wrote none of the code.

**Symptom.** Nothing was paid or reported.

**Cause.** The check of business dates failed the run.

**Fix.** A malformed date rejects its transaction, and an old one withholds it. A CSV file is still checked whole.

**Tests.** `a_malformed_or_old_date_concerns_only_its_transaction` in `crates/cli/tests/payment_cases`.

**Cost.** None.

**Deleted or renamed since.** `a_malformed_or_old_date_concerns_only_its_transaction`, in 8dd6f8ff.
