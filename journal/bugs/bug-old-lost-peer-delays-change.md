# A peer that an earlier recovery has missed delays a change by 66 s

**Found by** a model that wrote none of the code, with a clock step at a change while f validators were down.

**Symptom.** The next payment settled after 67 s instead of 6.5 s.

**Cause.** A validator that entered an epoch during a recovery also waited for every peer that an earlier recovery had missed.

**Fix.** It passes those peers on only if that recovery may have ended after the boundary was committed. Otherwise it cannot have lost a message of the new epoch.

**Test.** `peer_that_an_earlier_recovery_has_missed_does_not_prolong_startup` in `crates/consensus/tests/rules/epochs.rs`.

**Cost.** None.
