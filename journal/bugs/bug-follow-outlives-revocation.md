# `feed --follow` did not end after a revocation while a follower was down

**Found by** a model that wrote none of the code, as a lead.

**Symptom.** With two followers in its configuration and one of them down, `feed --follow` printed `still waiting` for ever after its credential was revoked. No entry was served. `log --follow` had the same loop.

**Cause.** A denial needs all listed followers, or q of them, and both commands repeat a read after any other error.

**Fix.** After a failed read, they ask the validators beside the next one (`Client::wait_for_committee_denial`), and end with the denial of a quorum. One follower's denial is still no proof.

**Test.** `readers_end_after_a_revocation_while_a_follower_is_down` in `crates/cli/tests/followers.rs`.

**Cost.** The command ends one timeout after the revocation. A client that can reach no validator waits until the follower is back.
