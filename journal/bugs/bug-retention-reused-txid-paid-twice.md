# A resent transaction under a reused TxId was paid twice

**Found by** a model that wrote none of the code.

**Symptom.** With id retention, a payment under a reused `TxId` was resent a day later with a new UETR, and paid again. Without retention, so was any resending with a new UETR and another `EndToEndId` or date, or with a new `TxId` and UETR under one `InstrId`.

**Cause.** The client inferred from the other fields whether a used id meant a new payment. It cannot: such a resending is identical to the next payment of a daily counter. The payment then claimed only a qualified form of the `TxId`, which outlived the plain claim.

**Fix.** The inference is deleted. A row is sent with all its ids or not at all, and content selects only the report. Qualified references are still read.

- Paying other transfers under a used `TxId` was not kept. It needs a second claim with its own lifetime, and an edit of the amount would then pay twice.
- An `InstrId` cannot be claimed outright, since senders repeat it. Its reservation within the payee and the amount names one id of its holder, and only transactions with that id are sent. If that id is consumed by a rejection, a successor reservation decides.
- With retention, a withheld version does not extend the claim that stopped it. But lookups find an id for twice the retention, so `pay-file` looks first, withholds an equal transfer whose id has lapsed, and reserves that id again. By induction, no version within the retention of the previous one is paid.
- The `EndToEndId` stays no id. A bank may not change it, so a standing order with a constant one would have no remedy.

**Tests.** `a_transaction_is_not_paid_again_while_its_last_version_is_within_the_retention` and `transactions_are_told_apart_by_their_ids` in `crates/cli/tests/payment_cases`, and the [enumeration](../payment-enumeration.md#without-exceptions).

**Cost.** A bank must make its `TxId`s unique, and its `InstrId`s among equal transfers. An `InstrId` costs one more transaction or read. With retention each id costs a read: 20,000 transactions with a UETR and a `TxId` took 8.4 s, against 1.0 s without retention, and with `InstrId`s 19.7 s against 5.3 s (one run each, development build, four validators on a busy machine).

**Deleted or renamed since.** `a_transaction_is_not_paid_again_while_its_last_version_is_within_the_retention`, in 8dd6f8ff.
