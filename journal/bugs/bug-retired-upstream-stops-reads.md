# A node without its new voting key, and its followers, refused all reads

**Found by** a model that wrote none of the code, as a regression of 616ec9e3.

**Symptom.** After `--validator-key` for a node that lacked the new key, it and its follower executed every block, but never became current.

**Cause.** That node runs as a follower, so it must prove that it is current. Its peers know it by a voter's transport key, and drop a voter's `Collect`.

**Fix.** It sends `Sign` to the other voters and collects their signatures itself. What peers accept is unchanged: accepting a voter's `Collect` would let a Byzantine validator multiply its requests by n.

**Test.** `upstream_without_its_new_voting_key_and_its_follower_stay_current` in `crates/cli/tests/change_guards/upstreams.rs`.

**Cost.** The signatures of its proofs. It needs q other voters. It has no witness, so its requests for a single block's feed certificate still time out, after which it certifies the range.
