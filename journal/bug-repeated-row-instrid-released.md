# The `InstrId` of a row that repeats a refused one is paid again

**Open.** **Found by** a model that wrote none of the code, on real processes. It has no test yet.

**Symptom.** Another transfer has the UETR U, and (`TxId` X) has settled. Of the equal rows (U) and (`InstrId` Y, `TxId` X, U), the second is `PDNG`. (`InstrId` Y, a new UETR) then settles.

**Cause.** By reading, `mark_repeated_ids` names U as the row's original, and `follow_chain` takes the other transfer's use of U for a release of Y.
