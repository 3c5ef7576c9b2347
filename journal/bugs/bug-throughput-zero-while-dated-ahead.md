# Throughput was 0 while the log was dated ahead

Found by reading the code, while checking the status of such a log.

**Symptom.** The page and `vatrena status` showed 0 transactions per second while payments settled.

**Cause.** Transactions were counted by their block's timestamp, and listed up to the validators' present time.

**Fix.** A block that is dated ahead counts for the present second of the validators' median clock.

**Test.** In `crates/cli/tests/monitoring`: `payments_of_a_log_that_is_dated_ahead_count_as_throughput`.

**Cost.** Catch-up on such a log counts as load.
