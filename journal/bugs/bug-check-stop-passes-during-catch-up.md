# `--check-stop` passed while the previous validator was still catching up

**Found by** a model that wrote none of the code.

**Symptom.** One of three validators was stopped for under 3 s and missed 20 MB. The next one's check passed while it had executed 30 of 316 blocks, and that stop halted settlement for 12 to 14 s.

**Cause.** A validator reported a lag only once a wait exceeded 3 s + 20Δ, and its abstention after a restart ends sooner.

**Fix.** It reports a lag from its start until a quorum has first confirmed its state, which is the condition that opens its API. The start of an epoch is exempt, since every validator goes through it. A validator now also tells its peers when its last fault has ended, so a turn of an upgrade does not wait 2 s for the report to expire.

**Test.** `validator_that_cannot_vote_or_certify_now_is_not_spare` in `crates/node/src/operator/diagnosis/tests.rs`.
