# A follower kept dialing the old address of a moved upstream

Found by a model that wrote none of the code.

**Symptom.** After changes had moved both of its upstreams, a follower received no block.

**Cause.** It took an upstream's key from the present epoch, and its address from `node.toml`. So did `ClientGroup::with_nodes`.

**Fix.** A configured address that the validator has had stands for its present one. An upstream that was removed before the previous epoch is dropped.

**Test.** `follower_dials_the_new_address_of_a_moved_upstream` in `crates/cli/tests/change_guards`.

**Cost.** None.
