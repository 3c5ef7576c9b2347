# Validators with busy writers took snapshots at different heights

**Found by** five validators with four million accounts, whose snapshots took 5 s and were due every 4 s. 64 validators with 200 million accounts have that ratio.

**Symptom.** From the fifth snapshot on, at most two validators shared a height. A new node then finds no majority for any snapshot.

**Cause.** A snapshot that was due stayed due until the node's own writer was idle, and the next count of transactions began there.

**Fix.** The schedule depends on the log alone. A busy writer omits a snapshot, and a snapshot that one node requests moves no other.

| Option | Verdict |
|---|---|
| Only omit | Not enough. Writers on either side of one interval take every and every second snapshot, and two slow ones can alternate |
| A least gap after the node's last snapshot | Rejected. A node that is once out of phase stays so |
| Abandon a snapshot at a height with more trailing zeros | Not built. It needs no estimate of the speed, but wastes writes and starves requested snapshots |
| **Omit, and take only the first due snapshot in each aligned window of block time** | Chosen. A window lasts 4 to 8 µs per account, and the paced writer needs 1.3 |

The first draft failed its test: the first snapshot lay at the end of a window, and the second 205 s later, so only fast writers took that. A snapshot within half a window of the previous one is now omitted by all.

**Tests.** `writers_that_outlast_the_interval_take_the_same_snapshots` and `slow_writer_takes_only_snapshots_that_the_others_take` in `crates/execution/src/snapshot/schedule.rs`. Both fail with the old rule.

**Cost.** A large state has fewer snapshots. With 200 million accounts there is one in 1,049 s, which is a quarter of the writes. A new node executes up to that much more of the log, and a node with a store keeps up to twice that on its disk.
A node takes the first snapshot of an epoch, and one for a repair, as soon as its writer is idle, so that height can be its own.

**Check.** In one run of the same five validators on a busy machine, all had the heights 163 and 960, and no other.
