# A rejected row kept its reference reserved

**Found by** a model that wrote none of the code.

**Symptom.** A row with the `TxId` X was `RJCT`, since another transfer had its UETR. Its correction, with the `InstrId` X and a new UETR, stayed `PDNG`.

**Cause.** The row reserved X before it had read its ids. X stayed unused, so the row counted as about to be sent for ever.

**Fix.** A row that would reserve one id and claim another looks up its ids first. If one is used, it reserves nothing before its rejection. Networks with retention already did that.

**Open.** If another transfer takes the UETR between the reservation and the payment, the correction is still withheld. A row with the `TxId` X and any UETR is sent under that reservation, so the used UETR does not prove that none is in flight. A correction that keeps the `TxId` is paid.

**Tests.** `a_payment_that_is_rejected_for_its_uetr_does_not_reserve_its_reference` in `crates/cli/tests/payment_cases`. `a_row_that_loses_its_uetr_after_its_reservation_does_not_withhold_its_correction` is expected to fail.

**Cost.** Up to two reads for each new row with several ids, or with a UUID in another field than the UETR.

**Deleted or renamed since.** `a_payment_that_is_rejected_for_its_uetr_does_not_reserve_its_reference`, `a_row_that_loses_its_uetr_after_its_reservation_does_not_withhold_its_correction`, in 8dd6f8ff.
