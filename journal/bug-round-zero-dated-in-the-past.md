# A timely leader is blamed after it dated round 0 in the past

**Found by** a campaign of 100,000 simulator seeds: 910013844. **Open.** Nothing forks or is lost.

**Symptom.** A timely validator blames the timely leader of view 61, since no block is finalized in time.

**Cause.** The leader dated round 0 before its clock's correction took effect, and cast the only vote for it. The Byzantine validator withheld its own.

**Tried.** The check was made to excuse a view until an honest validator has its lock. A model that did not write that change judged it broader than this cause: any honest clock step would excuse the view, and the promise that no correct leader is blamed has no such exception. It was undone.

**Left to try.** A leader that proposes round 0 again once its ledger time is corrected, or resigns at once.

**Test.** `commits_resume_after_a_view_whose_first_block_was_dated_in_the_past` in `crates/simulator/tests/time_bounds.rs` is expected to fail.
