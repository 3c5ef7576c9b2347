# A rejected return was pending at its resending

**Found by** a model that wrote none of the code.

**Symptom.** A return got `RJCT`. Its resending got `PDNG`, which means that its id is unused, if the lookup of the payment was denied.

**Cause.** Without the payment, the gateway recognized only an earlier sending that had settled.

**Fix.** It also reports the rejection of a holder with the same id and date, unless that date is before the horizon.

**Test.** `a_rejected_follow_up_stays_rejected_while_its_payment_is_denied` in `crates/payments/tests/rule/messages`.

**Cost.** None.
