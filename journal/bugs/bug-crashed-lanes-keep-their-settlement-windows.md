# After a crash, the remaining lanes refused payments before the ledger's settlement window was full

**Found by** a model, since the reproduction of [an earlier bug](bug-small-committee-waits-for-catch-up.md) still failed in about half of its runs.

**Symptom.** One of 5 validators was paused for 12 s, and two others then crashed. Nothing was ordered for over 2 s, and the worst second had a commit p50 of about the case's limit of 2,500 ms.

**Cause.** No core was busy: the survivor used half of one. It received 17 MB/s, its paced rate, and so needed 6.5 s for the missed 75 MB beside the new batches. Nothing could settle until then.
The settlement windows and their margin are meant to hold that much, but were full after 4 s. Each is 5 s of what its own lane has settled, and the two lanes that took over all clients had carried only three fifths of them.

**Fix.** Admission also measures the rate at which the whole ledger settles. A lane may have its share of 5 s of that, by its part of the unsettled bytes, but at least its own window and at most twice that. So Byzantine lanes can only take the addition away. A block that the validator has not assembled counts with the mean size, so one that lags gains little or nothing.

Not built: scaling the window by the number of connected validators. The 31 that `main-crash` kills have about a third of the clients, so that would exceed the lease.

| The worst second's commit p50 in `small-committee-waits-for-catch-up`, ms | Runs, three at a time on a loaded machine |
|---|---|
| Before | 2,703; 2,818; 2,474 |
| After | 668; 786; 795; 995; 893; 1,106 |

**Tests.** `lanes_that_take_over_clients_admit_the_load_while_settlement_pauses_for_the_target_delay` in `crates/load-control/tests/closed_loop` had a commit p99 of 2,267 ms against its bound of 500. `lane_exceeds_its_own_settlement_window_only_within_that_of_the_ledger` checks the bounds.

**Cost.** After a crash, as much can wait for a slow survivor as without one. In `lanes_that_take_over_clients_follow_the_slowest_executor_of_the_quorum`, the longest lag rose from 7.57 to 7.75 s. The fix has not run on separate hosts.

`slow-execution-stops-payments` has two of five down. Its last pair of runs below shared the cores with a large test run, and the new build then missed the case's limit of 1,000.

| | Before | After |
|---|---|---|
| Longest settlement lag, s | 7.0; 7.2; 7.4; 8.5; 7.9; 14.3 | 7.4; 8.0; 10.0; 7.6; 8.9; 14.5 |
| Payments a second in the worst 10 s | 3,261; 2,714; 2,545; 1,871; 3,109; 1,914 | 4,000; 3,363; 2,617; 2,978; 2,694; 855 |
