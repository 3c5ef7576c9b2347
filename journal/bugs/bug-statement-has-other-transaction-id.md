# A statement had another `TxId` than the delivered payment

**Found by** a model that read the code of statements.

**Symptom.** A payment with a sequence, or with a short reference that starts with `txid-`, could have any `TxId` in a camt.053, such as that of another payment. The hub had received it under its real id.

**Cause.** The statement preferred the attribute `PmtId/TxId`, which the sender chooses. The attribute `PmtId/InstrId` likewise replaced the payer of a shortened sequence.

**Fix.** A delivered id takes precedence, and the attribute stays in the remittance information.

**Test.** `an_attribute_does_not_replace_the_delivered_transaction_id` in `crates/payment-file/tests/camt053.rs`.

**A second trigger,** found by another model: a payment that was delivered without a `TxId` still had the attribute's, or the literal id that an instant payment's delivery omits. A payment to a settlement account now has only the ids of its delivery, which `a_payment_that_is_delivered_without_a_transaction_id_has_none` tests. Other payments are not delivered, and keep a `TxId` that is no id.

**Cost.** If a file's `TxId` is not in `id_fields`, a payment to a settlement account has it only in the remittance information.
