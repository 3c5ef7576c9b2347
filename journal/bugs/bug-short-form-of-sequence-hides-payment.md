# Two payments with a `seq:` id could not be selected

**Found by** a model that wrote none of the code.

**Symptom.** A `TxId` of 35 characters in the form `seq:1:+text` could be returned only by its UETR. A pacs.028 about a payment that a bank had forwarded under its incoming `seq:` id got `PDNG`.

**Cause.** The first text was always read as a sequence whose payer is in the `InstrId`. The second request fitted both payments.

**Fix.** Without that `InstrId`, the text is looked up as it is, and an absence gets `PDNG`. If both payments have settled, the request gets `ACSC`, which is true of either.

**Test.** `a_payment_whose_id_has_the_text_of_a_shortened_payer_is_returned` and `a_status_request_selects_an_onward_payment_under_the_id_of_an_incoming_sequence` in `crates/payments/tests/rule/messages`.

**Cost.** A message that omits that `InstrId` gets `PDNG` instead of 400. A request about a rejected onward payment must still quote more.
