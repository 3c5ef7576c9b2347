# Old disks fork the chain although their stores have later blocks

**Found by** a model that wrote none of the code.

**Symptom.** A quorum returned to snapshots of `data/`, and settled new payments without a sealed one. The nodes then found the other chain in their stores, and kept voting.

**Cause.** The check compared checkpoint numbers, with a tolerance of one. Another chain only stopped the uploads.

**Fix.** A disk is old if the store has a block above its highest one. Headers are synced before their upload, so no crash causes that. Another chain in the store is a fork, with evidence and exit status 5, unless a recovery has abandoned it.

**Test.** `a_disk_is_old_exactly_if_its_store_has_a_later_block` and `a_power_loss_after_an_upload_leaves_no_old_disk` in `crates/storage/tests/storage/store_checks.rs`, and `validators_whose_stores_are_ahead_of_their_old_disks_wait_instead_of_forking` in `crates/cli/tests/tiering.rs`.

**Cost.** One sync of the headers per segment.
