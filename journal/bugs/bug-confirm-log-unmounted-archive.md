# `confirm-log` took a boundary in an unmounted archive for unreached

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** The command called a complete node "behind", and offered `--discard-changes`, which then reopened an ended epoch.

**Cause.** A node's block store returns no block for an unavailable archive, and the command took that for absence.

**Fix.** It fails, and asks for the archive.

**Test.** `boundary_in_an_unmounted_archive_is_not_taken_for_unreached` in `crates/cli/tests/epoch_recovery/forks.rs`.

**Cost.** None.

**Deleted or renamed since.** `boundary_in_an_unmounted_archive_is_not_taken_for_unreached`, in 5ee3083d.
