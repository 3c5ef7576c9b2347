# A rehearsal's `known-changes` kept its members from launching another network

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** The members moved `data/` away and joined a new genesis file. `member join` failed with "the change is for network ...".

**Cause.** `known-changes` is outside `data/`, and was taken to be of the present network.

**Fix.** `member join`, which is given the chain id, renames another network's file to `known-changes.CHAIN_ID`. A node never does so itself, since its genesis file may be the wrong one.

**Test.** `members_launch_another_network_after_one_that_made_a_change` in `crates/cli/tests/change_guards`.

**Cost.** None.
