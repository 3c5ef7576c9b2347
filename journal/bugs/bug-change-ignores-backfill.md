# A change counted on a validator that was still fetching the log

Found by a model that wrote none of the code.

**Symptom.** One of three validators had replaced its disk. A change that suspended another was accepted, and no payment settled until the backfill ended.

**Cause.** `change submit` took a recent state for the ability to vote. Signing the boundary, and voting first in the next epoch, both need the whole log.

**Fix.** `GetStatus` reports whether the log is complete, and `change submit` requires that of a quorum of both committees.

**Test.** `change_whose_quorum_needs_a_backfilling_validator_is_refused` in `crates/cli/tests/change_guards`.

**Cost.** The reports are not proven. A disk that is lost after the check counts as a fault, and may delay the change until its backfill ends.
