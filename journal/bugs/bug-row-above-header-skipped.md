# An invalid row above the header was skipped

**Found by** a model that wrote none of the code.

**Symptom.** A sheet that was sorted with its header lost a row with the amount `1.200`, with exit code 0.

**Cause.** Whatever was no valid payment was a title.

**Fix.** Two accounts and a number are a payment, valid or not. Any other line must be [a harmless title](bug-title-unit-ignored.md).

**Tests.** `an_invalid_row_above_the_header_is_not_skipped` in `crates/payment-file/tests`.

**Cost.** None.
