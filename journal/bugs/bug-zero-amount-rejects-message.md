# One amount of zero rejected its whole message

**Found by** a model that wrote none of the code.

**Symptom.** Every transaction was `AM10`, although the control sum was right.

**Cause.** Zero was no amount, so the sum was unknown.

**Fix.** Zero, and a plus sign, are read as the schema allows. Zero rejects only its transaction.

**Tests.** `an_amount_of_zero_rejects_only_its_transaction` in `crates/payment-file/tests`.

**Cost.** None.
