# The Rust client kept sending its reads to a paused validator

**Found by** a model that wrote none of the code.

**Symptom.** The rerun of a file took 31 s instead of 3.5 s.

**Cause.** The route of reads followed scores that only submissions update.

**Fix.** If another node answers in place of the first, the client's reads begin there for 10 s.

**Test.** `reads_leave_a_validator_that_has_fallen_silent` in `crates/client/tests/client/lookups.rs`.

**Cost.** The reads in flight wait for one hedge every 10 s.
