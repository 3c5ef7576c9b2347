# Independent check of the promises of 0.6.0

**Problem.** Earlier releases broke where two features meet, and the earlier independent runs of such combinations used scripts that are not in the repository.
A model that wrote none of the product recorded clients under faults, compared the records with [the promises](../docs/promises.md), and reviewed the changed safety rules and tests.

All runs shared a 32-core machine with load averages of 25 to 340, so they say nothing about latency. SIGKILL stands in for a power loss, and no run had more than seven validators.

## What was checked

| Promise | Check |
|---|---|
| P1 to P7, P10 | The 16 scenarios of [`promise_check`](../tools/promise-check/README.md), which replays the log with its own code |
| P6, across the id window and the activation of version 2 | `payment_check campaign` and `upgrade` |
| The statuses and deliveries of gateways, and P14 | `payment_check gateway` |
| P2, P3, P5, P6, P10, current balances and open reservations, while the features combine | `payment_check combined`, which is new |
| P8 | Only the reviews below, and pauses of up to 10 s |
| The bound of P9, P11, the timing of P12, and P13 | Not checked here |

`combined` runs each node behind real queues and with an object store, which for most is an S3 server over TLS. One validator lies while nodes fail, are restored, join, are upgraded and are recovered.
Its tests plant 15 faults in a record. In one live run, the harness also skipped the revocations, paid a file again under new ids, and counted a payment that it had not sent. The checker reported all three.

## Runs

The last rows repeat the check on the release candidate, 703b64e0. The builds of 1c27ed9b, ab93121f and 7ab834c6 had the development profile.

| Commit | Run | Result |
|---|---|---|
| b2be7f38 | 15 scenarios of `promise_check`, seed 401; `gateway`, seed 401 | No violation |
| | `combined`, seed 1 | The first finding below |
| b2be7f38, 1c27ed9b | `combined`, seeds 2, 3, 4 and 8, with SIGTERM instead of SIGKILL before the recovery, to get past that finding | No violation |
| ab93121f | `combined`, seeds 6, 7, 9, 10 and 11 | No violation |
| | `byzantine-and-recovery:5` and `disk-losses:5` at 3,000 payments a second, with each validator behind real queues of 30 Mbit/s | No violation |
| 7ab834c6 | `combined`, seeds 12 to 15; `epoch-change:5` and `campaign`, seed 401; `upgrade` from 0.5.0 with an id window | No violation |
| 703b64e0 | All 16 scenarios, seed 404: 210 faults, 94,485 lies, 329,394 transactions and 73 audits | No violation |
| | `combined`, seeds 16 to 18: 36 incidents, 22,442 lies, 4,193 balances from single nodes, 613 runs of files, 37 revocations and 858 forbidden commands | No violation |
| | `gateway` and `campaign`, seed 404; `upgrade` from 0.5.0 with an id window | No violation |
| | The reproductions of the three findings, four seeds of disasters, and two of old archives | Passed |

Several further runs ended without a verdict, through mistakes of the harness: a port in use, a missing file, invalid names and options, and a joining member that lacked the test version.
In two of them, the S3 server seemed to lose an object. It names its Unix sockets by port, so the servers of concurrent runs had reached each other. Seed 5 of `combined` was among those, and was not repeated.

## Findings

All three defects were in the recovery from faults beyond the fault model. Each reproduction passed after its fix.

| Defect | Evidence | Fixed in |
|---|---|---|
| `recovery inspect` refused an intact node after SIGKILL, and advised to move its `data/` away | The second run of `combined`. In a reproduction, following the advice lost two confirmed payments, while `decide` said that it kept every block | ffac2d0e |
| A `wal/` volume that was not mounted during `recovery apply` was trusted afterwards | The node finalized abandoned blocks, stored their headers, and never voted. With an abandoned change, it waited forever for that change. The other seven directories of `data/` passed the same test | ebf37093 |
| After all disks had returned to an old copy, the nodes forked although their stores were ahead, and appended the new chain to the old one | `status` said `healthy`, `decide` saw no fork, and a restored node failed `audit` | 58629ea8 |

The last fix prevents that fork only if the stores answer at the start. With stores that were mounted later, the nodes forked, stopped writing to them, and named the fork in `status` and `inspect`.

**Open: a small disk refills a lost store slowly.** With `segment_mib = 1` and `disk_budget_mib = 32`, one node repaired about 0.5 segments a second, and had not finished after 11 minutes. With a budget of 2,000 MiB, the rest took under 20 s.
In a run with 48 MiB, it fetched 6,705 batches 37,519 times, since it evicted repaired batches before it had used them. Old statements were unavailable or slow meanwhile, and never wrong.

These attempts to break a fix found nothing. Their scripts are not in the repository.

| Fix | Commit | Attempt |
|---|---|---|
| Clients refuse abandoned receipts | 1c27ed9b | 21 seeds of three disasters each: old disks, forks with changes, either chain chosen, and a second decision that takes back abandoned blocks. `verify`, `lookup` and every stored cursor had to agree with the log |
| Damaged framing in old segments, and the retirement of archives | ab93121f | 24 seeds with 0.3.0, 0.4.0 or 0.5.0, and one or three validators: flipped bits in record headers, deleted indexes and manifests, unmounted or incomplete archives, and kills during the upload |
| Evicted runs of the feed index | ab93121f | One run with a million payments: a kill, an unmounted store, a restore, an old disk and damaged objects |

## Reviews

| Subject | Verdict |
|---|---|
| C9, C10, the immediate read index, C11, E8 to E10, and Lemmas 10 to 13, against `crates/consensus` | The code follows the rules, and no counterexample to a proof was found. A late entry waits for the peers that were connected at the approval or at the entry, where the page said "or since". E8 makes both safe |
| The lease of a node | It is evaluated at each check, on a clock that counts suspensions. It ignores `min_clock_skew_ms`, and a longer duration applies only to later proofs, so no node outlasts the wait of a revocation |
| S4 ends early if it lacks only peers that stalled first (14999dfd) | Safe. The cases were half-open handshakes, two validators that each take the other for stalled, old answers, a reconnection during the last 2Δ, the entry into an epoch, clock steps and restarts. Splitting its expected failure made the tests stricter |
| The wait for a connection that seems open, in the same rule | An older gap, found by reading. After a short stall, that wait was below the idle timeout, so a suspended peer with a lock behind the closed window counted as drained. Fixed in 6b45d146 |
| Submissions go on while result certificates lag (786ca73f) | A revoked credential cannot submit: the node publishes its executed height after the ledger has the block, and the lease must cover that height. Memory is bounded by 640 MiB of results, one further block, and 512 MiB of admitted payments. Its test had no margin for the lease's end, and no control for its last refusal; it has both now |

| Changed test | As strict as before? |
|---|---|
| 6153c228 counts blocks instead of expecting a command to fail | Yes, for its purpose, which is to show that the network is impaired before the repair. In 12 runs it gained 0 or 1 block, against a limit of 3. Without the delay it gained 6, and the test failed. It no longer checks the exit code of `change propose` on such a network |
| b2be7f38 restarts a node before it must find a damaged object | Yes. Every assertion stays, and the node must still repair the object. A read from memory returns the right bytes |
| d7762f57 allows a view's first commit 5Δ of lateness instead of 2Δ | The test still asserts the exact delay. The rule is weaker: a leader that delivers round 0 and commits nothing stays 3Δ longer, about 1 s in all for n = 64 and Δ = 100 ms |
| 672ce103 raises the hop allowance to a quorum's whole round trip | The simulator's bound still follows Theorem 5, but is looser in time wherever a probe can take over 0.2Δ: h is up to twice as large, and at most Δ. No test sets `hop_ms` to pass |
| Workloads that 0.5.0 had | No limit, seed, rate or fault has changed. `endurance` has gained a disk budget, since an object store has replaced its archive |
