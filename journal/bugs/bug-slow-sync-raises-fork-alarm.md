# Slow write-ahead log syncs raised a fork alarm

Found by a model that wrote none of the code.

**Symptom.** With syncs of up to 3Δ on four validators, every payment settled, but the status said that 4 were faulty and could fork the chain.

**Cause.** Any sync that was open for Δ counted as blocked, and a blocked sync counted as a fault of safety.

**Fix.** A sync is blocked only after the progress timeout; before that it raises `slow_disk`. If only blocked syncs exceed f, the finding warns of a halt and not of a fork.

**Test.** `write_ahead_log_sync_is_only_slow_until_the_progress_timeout` and `blocked_syncs_count_as_faults_without_a_fork_warning`.

**Cost.** A hung write-ahead log is counted after the progress timeout instead of Δ.
