# Two versions with a UUID as their `InstrId` withheld each other for good

**Found by** a model that wrote none of the code.

**Symptom.** One version had a `TxId`, and the other had the UUID as its UETR. If they ran concurrently, neither was ever paid.

**Cause.** The first reserved the UETR and then the `InstrId`. The second reserved the `InstrId`, and then claimed the UETR with its payment. So each could obtain one of the two.

**Fix.** Every row claims its `InstrId` first. A row that is withheld for an unsent one no longer reserves that one's UETR either.

**Tests.** `one_of_two_versions_with_a_uuid_as_instruction_id_is_paid` and `a_withheld_version_leaves_the_uetr_to_the_unsent_holder_of_its_instruction_id` in `crates/cli/tests/payment_cases`.

**Cost.** One more read for each UUID that a row with an `InstrId` reserves.
