# Independent tests of the object store, of changes without a restart, and of the fixed deadlines

**Problem.** Three redesigns arrived with only their authors' tests. A model that wrote none of their code reviewed them, and then operated real processes as the manual says.
The runs used the test profile on a shared 32-core machine with load averages of 45 to 210, so they say nothing about latency. The scripts that drove the namespaces are not in the repository.

## Reviews

Reading found the forks, and no run did. Each needs f Byzantine validators and timed stalls at a boundary. The author fixed them before the design was merged, with tests in `consensus/tests/rules/epochs.rs` and `epoch_gate.rs`.

| Design | Defect | False assumption |
|---|---|---|
| Changes | A fork | The frames of the next epoch could be dropped with their connection. They may have the only copy of a lock |
| | Two forks | A validator finalizes the boundary at about the time at which its peers enter. Byzantine validators choose that time, and only the lock is timely |
| | A fork, which 0.5.0's entry by start-up had too | A start-up may replace an unfinished recovery. It waits 5 s, where stalled peers need 60 |
| | A stale head | A lock whose header is unknown is no boundary |
| Deadlines | A shorter safety wait | Only the deadlines read the history of stalls. The recovery's drain time did too |
| | Four weaker tests | They raised the hop allowance or excused blames. All run at the defaults again, but the proven bound on a term [grew](fixed-deadlines.md#the-price) |

The reviews of the early start of round 0, the wide round 0 of an epoch, and the immediate head proof found nothing.

## Defects that runs found

| Defect | Evidence | After the fix |
|---|---|---|
| A recovery ignored the stores | Two confirmed payments were lost, although two stores had them, and `decide` said that it kept every block | `inspect` asks for a restore, and nothing is lost. An intact node that was killed is not refused |
| Read-backs from S3 filled the downlink | On queues of 50 Mbit/s, up to 310 control messages per node missed Δ, in both of two runs. None did without a store | None in one run, which included a read of the whole evicted log |
| A node over its budget wrote no snapshot, and so evicted nothing | It kept 117 MiB at a budget of 40, and never served again. In the node simulator, this halted a whole network | It recovers |
| A `store init` that had timed out replaced the identity later | In three of three runs with SeaweedFS, the node lost access to its store | The identity stays |
| `restore` took another validator's store | The owner was locked out | It is refused |
| An intact node refused evicted batches to its peers | One run, for 150 s. Four attempts did not repeat it, so the cause, a stale location in the lanes, is inferred from the code | Not verified |
| At a boundary, a feed's page had the old epoch's digest and the new one's signatures | Eight of 14 runs of `byzantine-changes`. Clients would have taken the honest node for a liar | None of nine |
| A volume fills up during an outage of the store | Each start exited before it had uploaded anything | It evicts first, and recovers |

The page of the feed showed why one change per run is too few: six runs of `epoch-change` had missed it. `byzantine-changes` has five or six boundaries per run.

## What held

Except in the promise check and the simulators, each node had a network namespace of its own. Clients paid and read throughout. At the end, every node had to serve one log with each confirmed payment at its height, and pass `audit`.

| Runs | Faults | Result |
|---|---|---|
| 16 of about two minutes, with 4 to 6 members; some with real queues, stores or a follower | 164 changes of parameters, keys and members. Each had a kill, a pause, a partition, an old or empty disk, or no fault, near its boundary | No loss, fork, halt or stale read. Three runs reported mistakes of the script: twice a new member lacked `accounts.csv` for its audit, and once it asked restarting nodes for their epoch |
| 4, with five validators | One misses up to three changes, also of its own keys, and is then needed for a quorum; 36 changes | It had the whole log and voted within 16 s |
| 3, on ext4 | Power cuts, partitions, damaged and deleted files | No violation |
| 3 of 4 random runs with stores | Old, unmounted, lost and damaged stores; restores | No violation. The fourth found the refused batches |
| One for each of the five releases | The release pays and archives. The network is upgraded, moves to stores and loses the archives; one node is restored, and one loses its disk and its store | No violation |
| Recoveries with stores | Most or all nodes are restored first; a fork whose abandoned blocks were evicted | No violation |
| SeaweedFS that drops packets, or has 500 kbit/s | Readers and an empty peer wait for it, and a node restarts | All 2,953 payments settled |
| The upgrade runbook, with five validators | A rollback, a refused activation, and a validator that misses the upgrade | No payment failed |
| The promise check | 18 scenarios besides `byzantine-changes` | No violation. One failed because the checker did not know that a stream announces an epoch |
| The protocol simulator | About 2,900 seeds before the last changes of the deadlines, 5,000 after them, and 2,000 with a change | Two of the first group blamed a leader that seemed to have resigned. In the one that was traced, it had blamed the view without a leader before it won that term |
| The node simulator | An unfinished search from seed 710,000, and 120 seeds from 720,000 | The halt above |

After the last of these fixes, six scenarios of the promise check passed again. So did the full volume, the recovery with a lagging survivor, the random run that had found the refused batches, and a run of seven changes with queues, stores and a follower.

Not tested: TLS to a store, credentials from the environment, Amazon's S3, more than six members, and the full rate.
