# A recovery from the stores drops every block after a recent change

**Found by** a model that wrote none of the code.

**Symptom.** All hosts were lost between a change and the next backup. `decide` ended the log at the boundary and said that it kept every block. A confirmed payment of 777.00 was gone.

**Cause.** Only a backup had the certified changes, and `decide` discarded each certificate that did not verify.

**Fix.** The node uploads each change before any block of its epoch, and `restore` and `inspect` read them. `decide` refuses a certificate above the agreed block that no known committee has signed.

**Test.** `recovery_keeps_every_block_that_a_disk_or_a_store_has` in `crates/node/tests/recovery/stores.rs`, `blocks_of_an_unknown_epoch_are_refused_and_named` there, and the node simulator's `store-recovery`.

**Cost.** Two objects per change. A store of 0.6.0 gets its changes with the first upload after the upgrade.
