# The reserved `InstrId` of a withheld row was paid again

**Found by** a model that wrote none of the code.

**Symptom.** Another transfer had U as its UETR and its `TxId`. Of three equal rows, (`InstrId` U) settled, (`InstrId` Y, UETR U) was `PDNG`, and (`InstrId` Y, a new UETR) settled.

**Cause.** The chain of holders of Y led to the marker of the UETR, which names the reference U. The other transfer's use of that reference counted as a proof that the holder was unpaid.

**Fix.** A marker has a successor only if the id that it names belongs to a rejected attempt of the same transfer.

**Tests.** `the_marker_of_a_withheld_holder_does_not_release_its_instruction_id` in `crates/cli/tests/payment_cases`.

**Cost.** No reads. Such a row also stays withheld if its original is unpaid and has lost its id to a cancellation or to another transfer.

**Deleted or renamed since.** `the_marker_of_a_withheld_holder_does_not_release_its_instruction_id`, in 8dd6f8ff.
