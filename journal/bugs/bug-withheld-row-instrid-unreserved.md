# A withheld row's InstrId was paid again

**Found by** a model that wrote none of the code.

**Symptom.** Another transfer had the UETR U, and a row with the `InstrId` X was paid. An equal row with the `InstrId` Y, the `TxId` X and U was withheld. An equal row with Y and a new UETR was then paid.

**Cause.** A row with a used id only reads its `InstrId`, on the assumption that it will be rejected. The later check of its `TxId` withheld it instead.

**Fix.** If those checks withhold a refused row, the run repeats the reservation of its `InstrId`s.

**Tests.** `each_id_of_a_withheld_version_withholds_a_later_one` in `crates/cli/tests/payment_cases`. The model's random versions missed this history, so it now also enumerates the combinations of ids, and resends each id alone.

**Cost.** A file with such a row submits the reservations within the payee and the amount twice.

**Deleted or renamed since.** `each_id_of_a_withheld_version_withholds_a_later_one`, in 8dd6f8ff.
