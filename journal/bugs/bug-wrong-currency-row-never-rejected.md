# A new transaction in a wrong currency was never rejected if its `InstrId` was shared

**Found by** a model that wrote none of the code.

**Symptom.** Two transactions shared an `InstrId` and had no `EndToEndId`. One was in USD, to another payee. It was `PDNG` in every run, and had no valid version that could be sent.

**Cause.** [The last check](bug-marked-attempt-reported-rjct.md) took the reservation of the `InstrId` within the `EndToEndId`, which other transfers share, for a possible version.

**Fix.** If the amount and the payee are legible, the check reads the reservations within that payee and amount, in each currency of the network. A row without a `CdtrAcct` is checked for every settlement account. The holder of the shared reservation would prove nothing, since it is only the first of the transactions. A row whose only id is the `InstrId` still needs both to be absent, as a valid one would.

**Test.** `a_wrong_currency_is_rejected_unless_an_equal_transfer_has_its_instruction_id` in `crates/cli/tests/payment_cases`.

**Cost.** Such a row takes a read for each id and currency, and for each member too if it has no `CdtrAcct`.

**Deleted or renamed since.** `a_wrong_currency_is_rejected_unless_an_equal_transfer_has_its_instruction_id`, in 8dd6f8ff.
