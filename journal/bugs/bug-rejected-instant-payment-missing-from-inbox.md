# Some rejected instant payments had no pacs.002 in the inbox

**Found by** a model that wrote none of the code.

**Symptom.** Those that the gateway itself rejected, as with `CNOR` or `AM12`, appeared only in the answer to the POST.

**Cause.** Their `Void` did not record that they were instant.

**Fix.** It has a clear attribute for that, and yields a pacs.002. One with `AM05` still has none: its ids name the earlier payment, to which a hub would apply the rejection, and the ledger often has no entry for it.

**Test.** `an_instant_payment_that_the_gateway_rejects_gets_its_status_once` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** 29 bytes in such a `Void`.
