# A file of version 0.2.0 with sequences and references was paid again

**Found by** a model that wrote none of the code.

**Symptom.** Following two error messages led to `--ignore-column sequence` and a batch id, which paid every row again.

**Cause.** The advice assumed that such a file was paid under its references. That version took them for remittances.

**Fix.** The advice names the right column. On a network of that version, a file with a `reference` column is also withheld if its payer has used sequences.

**Tests.** `what_version_0_2_0_paid_under_an_id_that_is_not_read_today_is_not_paid_again` in `crates/cli/tests/payment_cases`.

**Cost.** A new such file needs `--unpaid-before-upgrade`, or the heading `payment_id`.

**Deleted or renamed since.** `what_version_0_2_0_paid_under_an_id_that_is_not_read_today_is_not_paid_again`, in 8dd6f8ff.
