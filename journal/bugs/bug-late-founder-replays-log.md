# A founder whose first start was late replayed the whole log

**Found by** a model that wrote none of the code, as a suspicion.

**Symptom.** A founding validator that first started after the others had taken snapshots executed from height 1, if the network was still in epoch 0.

**Cause.** The first-start mark says that the validator has never voted. The node took it to mean that the network has no blocks, and skipped the transfer.

**Fix.** That exception is deleted. At a true first start the validators deny each other, and execute at once.

**Test.** `founder_whose_first_start_is_late_starts_from_a_snapshot` in `crates/cli/tests/state_transfer.rs`.

**Cost.** A founder reports `state_transfer` and has no API until a quorum runs. If an odd committee starts with exactly a quorum, execution begins 10 s later.
