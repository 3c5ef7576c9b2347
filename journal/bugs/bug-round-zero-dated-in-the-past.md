# A timely leader is blamed after it dated round 0 in the past

**Found by** a campaign of 100,000 simulator seeds: 910013844. Nothing forks or is lost.

**Symptom.** A timely validator blames the timely leader of view 61, since no block is finalized in time.

**Cause.** The leader dated round 0 before its clock's correction took effect, and cast the only vote for it. The Byzantine validator withheld its own.

**Tried.** The check was made to excuse a view until an honest validator has its lock. A model that did not write that change judged it broader than this cause: any honest clock step would excuse the view, and the promise that no correct leader is blamed has no such exception. It was undone.

**Fix.** The leader resigns once its corrected ledger time shows that its first uncertified proposal was too old for C1.4, and that proposal has had 4Δ for its votes. The view was already lost while the leader's clock was wrong:
no later round can be accepted, and a second proposal for the round would be an equivocation. No safety rule changes, and the model checker has no reasons to blame.

**Tests.** `commits_resume_after_a_view_whose_first_block_was_dated_in_the_past` and `leader_resigns_once_its_corrected_clock_shows_a_proposal_to_be_stale` fail without the fix.

**Cost.** A leader whose ledger time follows a forward step of over skew + 14Δ, while a round has been uncertified for 4Δ, resigns even if its peers had accepted that round.
