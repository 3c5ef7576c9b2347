# Five gaps in the members' commands

Found by a model that wrote none of the code.

**Symptom.** A `member init` that had failed could not be repeated. `genesis show` and `member join` did not mention opening balances or changes in a genesis file. `change approve` could sign with a key that an unfinished rotation had retired. `probe` failed once a replaced `node.key` was deleted. `member confirm-clock` as root created a `data/` that the node's user could not write.

**Cause.** The first left its keys behind, the second printed only what descriptors state, the third took the first of two key files, the fourth found its member by the voting key, and the fifth ignored the owner.

**Fix.** A failed `member init` deletes the key files that it has created. Both commands print those fields. `change approve` asks for `--key` if there are two. The transport key also identifies the member of a probe. Only the key's owner may let `confirm-clock` create the log.

**Test.** `failed_member_init_can_be_repeated`, `show_and_join_name_the_opening_balances_of_a_genesis_file`, `confirm_clock_creates_no_data_for_another_user`, `probe_needs_no_voting_key` and `approve_does_not_guess_the_key_of_an_unfinished_rotation` in `crates/cli/tests/change_guards`.

**Cost.** None. A `member init` that is killed still leaves its keys.
