# The reservation of an `InstrId` hides a payment of version 0.4.0

**Open. Found by** a model that worked on the code.

**Symptom.** A transaction whose `InstrId` differs from its `TxId` is reserved and not paid. Version 0.4.0 pays an equal transfer with that `InstrId` and other ids. A rerun of the first pays it again.

**Cause.** Version 0.4.0 continues if a reservation of the same kind exists, and does not record the `InstrId` in its payment. With the same `EndToEndId`, it leaves no claim that can be derived from the first transaction.

**Why it is open.** [A reference](bug-reserved-reference-hides-legacy-payment.md) can leave that claim to 0.4.0, since the reference itself excludes a transaction with only that `InstrId`. For an `InstrId`, the reservation is all that stops 0.4.0 from paying such a transaction.
So leaving it unreserved would exchange one double payment for another. Version 0.4.0 also pays both transactions by itself.

**Attempt.** A transaction with a UETR or a `TxId` only read the first reservation within its transfer, and reserved the payer's successor, as a reference does. The test below then paid once. The change was dropped for what it broke:

- After such a transaction had settled, the program of 0.4.0 paid it again with only its `InstrId` and another `EndToEndId`. That takes no interruption. Without the change, 0.4.0 withholds it.
- Four tests of `payment_cases` failed. `each_id_of_a_withheld_version_withholds_a_later_one` and `a_paid_row_that_repeats_a_refused_one_keeps_its_instruction_id` paid a row that must be withheld.

No remittance of the reservation stops both kinds of transaction: 0.4.0 reads any unknown one as that of a transaction with a UETR or a `TxId`.

**Tests.** `a_reserved_instruction_id_does_not_hide_a_payment_of_version_0_4_0` in `crates/cli/tests/payment_cases` is expected to fail.

**Deleted or renamed since.** `a_paid_row_that_repeats_a_refused_one_keeps_its_instruction_id`, `a_reserved_instruction_id_does_not_hide_a_payment_of_version_0_4_0`, `each_id_of_a_withheld_version_withholds_a_later_one`, in 8dd6f8ff.
