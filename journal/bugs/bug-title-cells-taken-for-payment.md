# A title in three cells was refused as a payment

**Found by** a model that wrote none of the code.

**Symptom.** `Acme Ltd,Supplier payments,2027-01-07` refused its file even with `--ignore-title`, so a batch of version 0.4.0 could not be finished.

**Cause.** Any text counted as an account, and a date as an amount.

**Fix.** A payment above the header has at least one valid account, and a number that is no date, month or time. Any other line must be a harmless title.

**Tests.** `a_title_in_three_cells_is_no_payment` in `crates/payment-file/tests`.

**Cost.** None.
