# `confirm-log` refused a first recovery

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** A validator had lost `data/blocks`, kept its write-ahead log, and fetched the headers; or it had voted during the backfill after an earlier disk replacement.
`member confirm-log` failed with "the network has continued", although it had not.

**Cause.** The command took `lost-disk` as proof that the write-ahead log dates from the recovery. A node also has that file beside an older log.

**Fix.** The command [compares the log with the agreed time](bug-confirm-log-drops-new-lock.md), and reads no marker. 5f5b7b3 had only ignored the marker of a kept log, which allowed a fork, and was reverted.

**Test.** `first_confirmation_is_accepted_after_a_node_has_lost_only_its_headers` in `crates/cli/tests/epoch_recovery/forks.rs` fails without the fix.
As an expected failure it ran step 3 before the node voted, and so asked for the confirmation that forks. It now requires a refusal of that one, and runs step 3 again.

**Cost.** That of the other fix.

**Deleted or renamed since.** `first_confirmation_is_accepted_after_a_node_has_lost_only_its_headers`, in 5ee3083d.
