# A paid row was told to take a new id after its IBAN was corrected

**Found by** a model, as a limit of [an earlier fix](bug-upgrade-invalid-iban-settled-rjct.md).

**Symptom.** Version 0.2.0 paid a CSV row whose IBAN has wrong check digits. With the IBAN corrected, the row was a duplicate that "needs a new id", under which it would be paid again.

**Cause.** Any other account counted as proof of another payment.

**Fix.** A row is withheld if a settled payment has its id and its amount, and differs only in accounts that are invalid IBANs.

**Tests.** `a_row_that_corrects_an_invalid_iban_of_its_payment_is_withheld` in `crates/cli/src/payment_file/payment.rs`. It is a unit test, since today's nodes open no such account.

**Cost.** A new payment with that id and that amount is withheld instead of rejected.

**Deleted or renamed since.** `a_row_that_corrects_an_invalid_iban_of_its_payment_is_withheld`, in 8dd6f8ff.
