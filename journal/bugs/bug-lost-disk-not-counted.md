# The fault count omitted a validator that had lost its disk

Found by a model that wrote none of the code.

**Symptom.** `incomplete_log` said that the validator counts as faulty, but neither its own count nor that of its peers included it.

**Cause.** Its messages are timely, and nothing else entered the count.

**Fix.** It has the state `storage_fault` until it has the whole log, and tells its peers in the message of [bug-hung-wal-reported-healthy.md](bug-hung-wal-reported-healthy.md).

**Test.** In `crates/cli/tests/monitoring`: `validator_that_lost_its_disk_counts_as_a_fault_until_it_has_the_log`.

**Cost.** That message, while the log is fetched.
