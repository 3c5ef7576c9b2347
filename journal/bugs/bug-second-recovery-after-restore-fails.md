# A second recovery failed on nodes that were restored from old backups

**Found by** a model that tested the operator's procedures.

**Symptom.** After one recovery, every host was lost, and each node was restored from its store and a backup of its directory from before that recovery. `recovery decide` failed with "the agreed block has no valid certificate", even with the clients' genesis file.

**Cause.** The records of earlier recoveries came only from the reports, and a store has only their numbers. The number of the decision came only from the reports too, so it repeated one that no store had learned, and clients would have refused it.

**Fix.** The recoveries in `--genesis` count like those of a report. If no file lists the agreed block's recovery, the error names it and the remedy. The last record of that file is ignored if the reports yield that very decision, so a member that has applied it still derives the same id.

**Tests.** `recovery_of_restored_nodes_continues_the_recovery_that_only_the_genesis_file_lists` and `recovery_that_no_file_lists_is_named` in `crates/node/tests/recovery/stores.rs`.

**Cost.** With a recovery in its genesis file, `decide` verifies the reports twice. If no report has the last recovery, members get the same id only with genesis files that agree on it.
