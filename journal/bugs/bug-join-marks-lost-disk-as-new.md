# `member join` marked a lost disk as a first start

Found by a model that wrote none of the code.

**Symptom.** After a lost disk, an operator restored the backup of the keys and ran `member join`. The validator and a lagging peer finalized a second chain without a settled payment.

**Cause.** The command inferred a first start from the absence of `genesis.toml`, which a lost disk also causes. `--first-start` checked nothing.

**Fix.** `member init` writes a record that the key is unused, which `member join` or the node's start deletes. The record holds its own inode and creation time, so a backup of the whole directory does not restore it; a mark that `member init` wrote into `data/` would have come back with such a backup. `--first-start` is refused if the node's log, or a verified certificate or change from a running validator, shows that the network has run; the transport key suffices to ask. If no validator answers, it rests on the operator's word: at a launch none may run yet, and that looks the same.

**Test.** `join_does_not_mark_a_restored_backup_or_an_emptied_directory`, `join_does_not_mark_a_key_that_has_run_without_it` and `first_start_option_works_only_until_the_network_has_run` in `crates/cli/tests/change_guards`.

**Cost.** A directory that is copied between `member init` and `member join`, or that an earlier version created, needs `--first-start`. A snapshot of the file system keeps the record, and counts as an old disk.
