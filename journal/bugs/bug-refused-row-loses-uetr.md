# A refused row loses its UETR to the `InstrId` of another row

**Open. Found by** a model that wrote none of the code.

**Symptom.** A row is refused before it is sent. Another transfer of its message has that row's UETR as its `InstrId`. The corrected row is rejected with `AM05`, and needs a new UETR. Version 0.4.0 paid it.

**Cause.** The other transfer reserves its `InstrId` as a UETR. It is deferred only for a row that will be sent.

**Why it is open.** Without that reservation, a concurrent version of the other transfer with the UUID as its UETR would be paid too. A fix needs every UETR to be reserved within its transfer.

**Test.** `a_shared_instruction_id_does_not_take_the_uetr_of_a_refused_row` in `crates/cli/tests/payment_cases` is expected to fail.

**Deleted or renamed since.** `a_shared_instruction_id_does_not_take_the_uetr_of_a_refused_row`, in 8dd6f8ff.
