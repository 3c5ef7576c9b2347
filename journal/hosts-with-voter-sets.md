# Voter sets, the certified window and the new transport on 64 hosts

## Questions

One machine cannot answer these, since a validator at 150,000 payments a second needs over two cores, and the slow hosts that set the tail exist only there.

1. With 31 down, how much of the wait do voter sets remove when the slowest survivor is needed anyway, and does availability at f + 1 add a gain?
2. Is the healthy network no slower, and what do the batch verifier and the transport save in cores, packets and wake-ups?
3. Do 31 validators that report lag still throttle the ledger?
4. At 0.5% packet loss, how many validators are untimely in a second?
5. What sets the tail beside 31 liars, and after 31 hang?

## Method

Two draws of 64 virtual machines with 8 vCPUs and AVX-512 IFMA, 24 load hosts and one log reader, at 150,000 payments a second with Δ = 100 ms. Times are in ms, without the first 5 s. A host's *steal* is the share of its time that the hypervisor withheld; it moved between hosts from run to run.
The first draw ran `ee05066b` with voter sets and the batch verifier switched on. The second ran `0764cceb` and then `edc56339`, which add the admission by window and the [fewer wake-ups](wake-ups.md). The bound on the limit of verify threads came later, and has not run on hosts.

Every payment settled. The history check found no loss, fork or wrong read in the runs that it covered. It lacks three runs, marked *, whose hosts I gave too little time; their latencies are from the load hosts. Many runs with faults exceeded the workload's longest wait for a settlement, with both versions.

## The table

`edc56339`, one run each.

| | Healthy | 31 down, two slow survivors | 31 down, calmer survivors | 31 lying |
|---|---|---|---|---|
| **Limit,** commit p50 / p99 | 110 / 150 | 110 / 150 | 110 / 150 | 110 / 150, and 700 per lying leader |
| Commit p50 / p99 | 160 / 226 | 297 / 633 | 208 / 384 | 176 / 586 |
| The median load host's p99 | 212 | 630 | 382 | 586 |
| **Phases:** a host's mean; half / 90% / last of the hosts | | | | |
| Sealing a batch | 19 / 22 / 26 | 13 / 18 / 27 | 13 / 15 / 25 | 15 / 22 / 26 |
| From there until a quorum holds it | 79 / 97 / 1,280 | 160 / 170 / 186 | 112 / 120 / 126 | 83 / 90 / 105 |
| From there until its block is final | 55 / 60 / 71 | 130 / 132 / 142 | 89 / 90 / 97 | 64 / 65 / 70 |
| From a block's timestamp until it is final | 40 / 78 / 108 | 88 / 117 / 134 | 78 / 117 / 122 | 51 / 81 / 91 |
| ... until it is executed | 61 / 121 / 2,997 | 101 / 126 / 230 | 92 / 125 / 132 | 103 / 379 / 392 |
| ... until its results are certified | 84 / 131 / 2,998 | 248 / 273 / 280 | 147 / 184 / 190 | 298 / 380 / 394 |
| **The 8 cores** of the 90% with the least steal | | | | |
| Computing: signatures; execution; consensus | 0.35; 0.27; 0.30 | 0.36; 0.28; 0.24 | 0.36; 0.26; 0.24 | 0.38; 0.28; 0.34 |
| Sending: `bulk`, with the checks of batches; the API; the kernel and the tunnel | 0.49; 0.30; 1.47 | 0.43; 0.50; 1.51 | 0.42; 0.49; 1.48 | 0.59; 0.42; 1.69 |
| Disk: writer threads; waiting for it | 0.19; 0.10 | 0.22; 0.11 | 0.22; 0.11 | 0.23; 0.11 |
| Steal | 0.38 | 0.26 | 0.24 | 0.27 |
| Idle, and what for | 4.0, links and votes | 4.0, the slowest survivor | 4.1, the same | 3.5, withheld batches |
| **Why the last were last** | Four slow links. One load host had 46% of the slowest 1% | A steal of 45%. The crash had 62% of the slowest 1% | A steal of 25%. The crash had 41% | Lying leaders at 5 and 30 s had 99% |

The phases cover seconds 5 to 20, 12 to 35, and 10 to 28 beside liars. Those that start at a block's timestamp include the difference of two hosts' clocks, which appears to be tens of ms on some. The limit is [that of 0.7.0](where-the-time-goes-in-0.7.0.md).

## All runs

Commit p50 / p99, in the order of the runs.

| Workload | Draw | New | 0.7.0 |
|---|---|---|---|
| `main` | 1 | 158 / 215 | 157 / 214 |
| | 2 | 162 / 238; 168 / 236; 160 / 226 | 167 / 253; 170 / 244; 161 / 222 |
| `main-unshaped` | 2 | 76 / 114 | 80 / 122 |
| 31 killed at 7 s; a survivor with a steal of 57% | 1 | 592 / 1,441 | 518 / 1,624 |
| The same, with one of 45% | 2 | 255 / 521; 327 / 1,002; 297 / 633 | 449 / 721; 523 / 973; 441 / 850 |
| The same, with 21 to 28% at most | 2 | 193 / 313; 208 / 384 | 333 / 470 |
| `main-byzantine` | 1 | 200 / 717 | 193 / 573 |
| | 2 | 176 / 586 | 184 / 434 * |
| `main-false-lag` | 1 | 166 / 241 | 4,649 / 9,314, at 114,000 a second |
| | 2 | 209 / 386 | |
| `main-hang` | 1 | 294 / 2,065 | 2,423 / 4,907 |
| | 2 | 201 / 648 *; 216 / 629 | |
| `main` with 0.5% loss and 5 more delay | 1 | 206 / 268 | 197 / 530 |
| | 2 | 192 / 256 | 206 / 316 |

The two versions elect different leaders from one seed. The crash with a slow survivor in the second draw killed the new version's leader in every run, and never that of 0.7.0. For `main-false-lag`, 0.7.0 was built with the new behavior.

Single changes, against the default's run with the same seed:

| Change | With it | The default |
|---|---|---|
| Availability at f + 1, 31 down. [Removed](voter-sets.md) | 354 / 4,932 | 592 / 1,441 |
| `spare_starved_host = false`, 31 down | 317 / 601; 498 / 1,442 | 255 / 521; 327 / 1,002 |
| The control transport of 0.7.0, 31 down | 312 / 566 | 255 / 521 |
| `staggered_locks = true`, healthy | 163 / 254; 171 / 322 | 162 / 238; 168 / 236 |
| `tcp_only_control = true`, 0.5% loss | 189 / 248 | 192 / 256 |
| `main-hang` with links of 1,400 Mbit/s | 255 / 777 *; 191 / 631 | 201 / 648 *; 216 / 629 |

The steal of the second slowest host differed as much between these runs as the settings did, so none is conclusive.

## Answers

1. **Voter sets remove about 130 at p50** with calm survivors. With a survivor that had a steal of 57% they gained nothing at first: every batch waited 325 for its attestation, behind three to five runnable verify threads. After the work on wake-ups, that phase took 131 against 183 for 0.7.0, beside a steal of 45%.
   Availability at f + 1 skips that host for this phase, and had 240 / 350 once the host had caught up. It is the largest gain that was seen, and it was removed because it loses data with half of the disks.
2. **The healthy commit is as fast as before, and settlement is about 80 faster.** The cores did not fall, since every validator now verifies every signature. Control segments fell by about a tenth, and bytes not at all.
3. **False lag no longer throttles the ledger.**
4. **At 0.5% loss a median of 6 validators is untimely,** against 9 for 0.7.0 and 8 without datagrams. The target is 3. The slowest host received twice as many late messages with datagrams as without, so their gain on these hosts is small. With an MTU of 60,000, few packets are lost.
5. **Beside liars, the p99 is the count of lying leaders.** The new version drew two in each run, and 0.7.0 one in the run that shows it, so its p99 was worse in both pairs. Its other seconds were faster, at about 240 in the second draw. After 31 hang, the worst second has about 1,200; in the first draw, 81% of the slowest payments had waited for their client's failover.

## Late control messages

With the defaults, 0.02 to 0.4% of the control messages missed Δ in the second draw, and 0.03 to 0.3% with 0.7.0. Most went to the slowest hosts. While 31 caught up, up to 24 validators were untimely in the first draw and up to 10 in the second. Links of 1,400 Mbit/s had up to 13, so the overstated rate is not the cause.

## What stands in the way

- Healthy, the two phases after sealing take 134, of which the workload's links explain an estimated 80. The tunnel and the kernel take 1.5 cores beside the validator's 2.
- With 31 down, a batch and a block each wait for the slowest host, whose delay comes from the hypervisor. Less CPU time on that host is the only lever that has worked.
- The first two seconds of a fault hold much of the slowest 1% of these short runs: the clients' failover, one round of 2Δ, and a view change.
