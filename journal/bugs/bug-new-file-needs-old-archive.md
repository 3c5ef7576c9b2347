# Without the archive, no new row of a payer of `InstrId`s was paid

**Found by** a model that wrote none of the code.

**Symptom.** With every archive unmounted, the run exited with 4 and sent nothing.

**Cause.** It read the receipt of the payer's marker, which is among that payer's oldest records.

**Fix.** That marker only saves reads, so a payer counts as marked if the read fails or takes over 3 s. The marker of [a checked feed](bug-old-batch-resent-with-ids.md) must be proven, so then an expired reservation of it is submitted, which validators answer from their index.

The marker of a payer of `InstrId`s was [removed later](bug-old-client-instrid-after-feed-check.md).

**Test.** `a_new_transaction_settles_although_the_marker_of_its_payer_is_archived` in `crates/cli/tests/payment_cases`. The second marker was checked by hand, on a network that 0.3.0 launched.

**Cost.** Without the archive, 3 s for every 128 payers.

**Deleted or renamed since.** `a_new_transaction_settles_although_the_marker_of_its_payer_is_archived`, in 8dd6f8ff.
