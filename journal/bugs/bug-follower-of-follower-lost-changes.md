# A follower of followers did not start without its changes

**Found by** a model that worked on the code, as the remainder of [an earlier fix](bug-lost-changes-file.md).

**Symptom.** After an admission and the loss of both copies of its changes, every start exited with status 1, because the batch store had more lanes than the committee.

**Cause.** A node that fails to start asked only the validators' API for changes. No validator admits this follower's key, and it knows no API address of its upstreams.

**Fix.** A store with more lanes counts as a missing change, for which every node waits instead of exiting. A follower then also asks its upstreams on their bulk ports, with the protocol of a running node, which verifies each change.
It does not after any other failure: a second process on a locked directory would take the first one's connections.

**Test.** `follower_of_a_follower_without_its_changes_starts_after_an_admission` in `crates/cli/tests/epoch_recovery/lost_files.rs`.

**Cost.** While such a follower waits, a signal takes up to 3 s longer to stop it.
