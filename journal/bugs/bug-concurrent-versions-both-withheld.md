# Two versions with a UUID as their `InstrId` withheld each other for good

**Found by** a model that wrote none of the code.

**Symptom.** One version had a `TxId`, and the other had the UUID as its UETR. If they ran concurrently, neither was ever paid.

**Cause.** The first reserved the UETR and then the `InstrId`. The second reserved the `InstrId`, and then claimed the UETR with its payment. So each could obtain one of the two.

**Fix.** Every row claims its `InstrId` first. A row that is withheld for an unsent one no longer reserves that one's UETR either.

That left a version with the UUID as its `TxId`, which took the UETR while another held the `InstrId`. A row now [reserves its reference](bug-concurrent-moved-id-paid-twice.md) like an `InstrId`, and only then its UETRs.

**Tests.** `one_of_two_versions_with_a_uuid_as_instruction_id_is_paid` and `a_withheld_version_leaves_the_uetr_to_the_unsent_holder_of_its_instruction_id` in `crates/cli/tests/payment_cases`.
`a_version_with_the_instruction_id_as_its_transaction_id_does_not_block_the_holder` covers the second case.

**Cost.** One more read for each UUID that a row reserves.

**Deleted or renamed since.** `a_version_with_the_instruction_id_as_its_transaction_id_does_not_block_the_holder`, `a_withheld_version_leaves_the_uetr_to_the_unsent_holder_of_its_instruction_id`, `one_of_two_versions_with_a_uuid_as_instruction_id_is_paid`, in 8dd6f8ff.
