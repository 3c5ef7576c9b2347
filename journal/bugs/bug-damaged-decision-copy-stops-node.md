# A damaged `recovery-decision` prevents every start

**Found by** a model that wrote none of the code.

**Symptom.** `node`, `inspect` and `apply` exited with "corrupt data".

**Cause.** The file was read before `apply` could replace it.

**Fix.** A damaged copy counts as absent, and `apply` writes it again.

**Test.** `damaged_copy_of_the_decision_stops_no_start_and_is_written_again` in `crates/node/tests/recovery/main.rs`.

**Cost.** None.
