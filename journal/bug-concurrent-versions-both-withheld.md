# Two versions with a UUID as their `InstrId` withheld each other for good

**Found by** a model that wrote none of the code.

**Symptom.** One version had a `TxId`, and the other had the UUID as its UETR. If they ran concurrently, neither was ever paid.

**Cause.** The first reserved the UETR and then the `InstrId`. The second reserved the `InstrId`, and then claimed the UETR with its payment. So each could obtain one of the two.

**Fix.** Every row claims its `InstrId` first. A row that is withheld for an unsent one no longer reserves that one's UETR either.

**Still open.** If one version has the UUID as its `TxId` and the other as its `InstrId` and UETR, the first can take the UETR while the second holds the `InstrId`. Both are then withheld, and no money moves.
The first could ignore a holder whose UETR it has reserved, but it cannot tell its reservation from that of a version that was withheld for a paid one.

**Tests.** `one_of_two_versions_with_a_uuid_as_instruction_id_is_paid` and `a_withheld_version_leaves_the_uetr_to_the_unsent_holder_of_its_instruction_id` in `crates/cli/tests/payment_cases`.
`a_version_with_the_instruction_id_as_its_transaction_id_does_not_block_the_holder` is expected to fail.

**Cost.** One more read for each UUID that a row with an `InstrId` reserves.
