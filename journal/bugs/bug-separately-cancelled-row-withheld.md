# A row whose two ids were cancelled separately stayed `PDNG`

**Found by** a model that worked on the code.

**Symptom.** The UETR and the `TxId` of a row were each cancelled by a `vatrena pay` with a deadline. Every run withheld the row. So it did if the UETR was cancelled and the row had settled under its `TxId`.

**Cause.** The lookup ended at a cancellation that lacked one of the row's ids, and never read that id.

**Fix.** It reads both ids. A version under the other id gives the status. If both ids are used and neither by a version, no attempt can settle, and the row is rejected. It stays withheld while the other id is unused.

**Test.** `a_row_with_a_cancelled_id_has_the_outcome_of_its_other_id` in `crates/cli/tests/payment_cases`.

**Cost.** The reads of its other id and of its markers.

**Deleted or renamed since.** `a_row_with_a_cancelled_id_has_the_outcome_of_its_other_id`, in 8dd6f8ff.
