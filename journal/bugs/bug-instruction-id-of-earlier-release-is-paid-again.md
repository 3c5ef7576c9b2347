# A payment of 0.5.0 was paid again under its `InstrId`

**Found by** a model that wrote none of the code.

**Symptom.** 0.5.0 paid a transaction with a `TxId` and an `InstrId`. Under a new date and with only that `InstrId`, 0.6.0 paid it again.

**Cause.** 0.4.0 and 0.5.0 did not claim such an `InstrId`. They reserved it within its payee and amount, and 0.6.0 did not read that reservation.

**Fix.** On an upgraded network, `pay-file` and the gateway read it for each row whose `InstrId` is an id. If it exists and the row's own ids are unused, the file is refused. It is not withheld, since nothing on the ledger keeps another client from paying it.

**Open.** The libraries' calls for single payments do not read the reservation.

**Tests.** `what_version_0_5_0_paid_is_not_paid_again_under_only_its_instruction_id` in `crates/cli/tests/payment_cases`, on a network that 0.5.0 wrote.

**Cost.** One read for each such row, if `id_fields` has `instr_id`.
