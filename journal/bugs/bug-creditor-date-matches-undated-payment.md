# At the creditor's bank, any quoted date matched an undated payment

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.028 or a return with any date selected a payment that had none.

**Cause.** Such a payment was delivered without a date, so the hub could only quote its own booking day.

**Fix.** It is delivered with the day of its block, and only that day matches. Any other yields `PDNG`.

**Test.** `a_quoted_date_selects_an_undated_payment_only_as_it_was_delivered` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** A hub that quotes its own booking day of such a payment must omit it.
