# `--check-stop` passed while another validator rebuilt its id index

**Found by** a model that wrote none of the code.

**Symptom.** With four validators, one rebuilding, the status said "1 more may fail". After that stop, no payment with an id settled.

**Cause.** While its index has a gap, a validator executes a block with ids only after a quorum of others has certified it. It keeps up as long as they do, so no peer saw a lag, and its own report omitted the gap.

**Fix.** A gap counts as a lag, in the node's own state and in the flag that it sends. Nodes of 0.6.0 read that flag too.

**Test.** `validator_that_cannot_vote_or_certify_now_is_not_spare` in `crates/node/src/operator/diagnosis/tests.rs`.
