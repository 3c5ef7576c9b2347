# Validators panicked once many members were inactive

Found by a model that wrote none of the code, in the unreleased 0.5.0.

**Symptom.** With two of five members removed or suspended, every validator aborted on entering the epoch, and at every start.

**Cause.** The lanes' windows took the fault limit from the number of all lanes, those of inactive members included, and subtracted it from the quorum of the active ones.

**Fix.** The fault limit is that of the active members.

**Test.** `members_that_replace_their_disks_while_suspended_vote_when_resumed` in `crates/cli/tests/change_guards`.

**Cost.** None.
