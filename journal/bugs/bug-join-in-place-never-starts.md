# A network never started if the genesis file was saved in the members' directories

Found by a model that wrote none of the code.

**Symptom.** `member join --dir bank-a --genesis bank-a/genesis.toml` succeeded, and every validator then reported `data_lost`.

**Cause.** The command took the existence of that file for an earlier join.

**Fix.** The mark depends only on [the record of an unused key](bug-join-marks-lost-disk-as-new.md).

**Test.** `join_marks_a_directory_that_already_has_the_genesis_file` in `crates/cli/tests/change_guards`.

**Cost.** None.
