# A follower without a block named a leader

Found by a model that wrote none of the code.

**Symptom.** Its `/status` had the leader of view 0.

**Cause.** The field could not express an unknown leader, so the page and the command each had a condition that hid it.

**Fix.** `leader` is `null` in that case, and both conditions are deleted.

**Test.** In `crates/cli/tests/monitoring`: `follower_without_a_block_names_no_leader`.

**Cost.** A program that reads a follower's `leader` must accept `null`.
