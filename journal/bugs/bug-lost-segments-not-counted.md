# A validator that lost only some of its segments counted as correct

**Found by** a model that worked on the code, as the remainder of [an earlier fix](bug-lost-batches-not-counted.md).

**Symptom.** While it fetched the records of a deleted segment, the validator and its peers counted no fault, so operators could stop another validator beyond f.

**Cause.** Only a store without any segment counted as lost.

**Fix.** A validator reports an incomplete log in three further cases:

| Case | Until |
|---|---|
| An index of batches or headers names a missing segment | No entry does. The thread `scan-segments` reads the indexes whenever the number of absent segments changes, and has the next pass of the scan start at once |
| The scan has found a damaged batch or header, as in a truncated segment | It is repaired |
| A segment that may have held unordered batches is missing at start-up | As after a lost disk, since the validator may have attested them |

A gap in the segment numbers alone proves nothing, since it remains after the repair. The scan's findings alone are too late, since a pass takes 18 hours per TiB.

**Tests.** In `crates/cli/tests/lost_paths.rs`: `validator_counts_as_faulty_until_it_has_fetched_a_lost_segment`, `validator_counts_as_faulty_while_a_truncated_segment_is_unrepaired` and `loss_of_the_last_segment_of_batches_is_marked`.

**Cost.** One thread. A node that has ever lost a segment reads both indexes at each start, at low priority. One damaged record makes a validator count as faulty until its repair.
Damage inside a file, or in the archive, counts only once the scan has found it. An older copy of a store is still not noticed.
