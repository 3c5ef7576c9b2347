# The recovery procedure disabled the client of an added member

**Found by** a model that wrote none of the code.

**Symptom.** After step 5.1 of [the manual](../../docs/monitoring.md#a-fork), the commands of a member that a change had added failed with "preferred_validator bank-3 is not in bank-3/genesis.toml".

**Cause.** [An earlier fix](bug-step-5-keeps-abandoned-change.md) replaced every genesis file that had a change with the first one. The member's client reads the same file, and needs the admission.

**Fix.** The step deletes only the changes that the agreed chain lacks.

**Test.** `recovery_keeps_the_admission_of_a_member_in_its_genesis_file`, in `crates/cli/tests/epoch_recovery/forks.rs`, fails with the former step.

**Cost.** The operator truncates the file instead of replacing it.

**Deleted or renamed since.** `recovery_keeps_the_admission_of_a_member_in_its_genesis_file`, in 5ee3083d.
