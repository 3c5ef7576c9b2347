# An answer got the status of an earlier payment whose short form was its `TxId`

**Found by** a model that wrote none of the code, on running gateways.

**Symptom.** A bank reserved 0.01 under the reference `row-` and 32 digits, and then 900,000 under `row` and those digits, with a UETR. Both were delivered with the same `TxId`. The hub's `ACCP` for the second, without `OrgnlUETR`, got the `ACSC` of the first, and the second timed out.

**Cause.** An answer reads a short form only as the longer id, on the assumption that no instant payment is delivered under a literal one. The checks required only one usable id, which the UETR was, and the delivery then wrote the literal id too.

**Fix.** `TransferIds::from_transaction` omits the literal id of an instant payment that has another id. So the pacs.008, the status report and the statement do not have it as `TxId`, and the hub must quote the UETR.
Looking up both readings for an answer would have cost a denied lookup for every `row` and `seq:` id.

**Test.** `an_instant_payment_is_not_delivered_under_the_short_form_of_another_id` in `crates/payments/tests/rule/messages/short_forms.rs`.

**Cost.** A hub that answers only by `OrgnlTxId` lets such a payment time out.
