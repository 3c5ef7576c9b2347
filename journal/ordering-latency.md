# From a quorum of holders to finality

On 16 hosts, where one control message takes 7-11 ms, half of a payment's 155 ms passed between its batch's q-th
acknowledgement and finality. That path is ten message delays, so only removing delays helps.

Two instruments were used. *Virtual time*: the real state machines, 64 validators, 5-13 ms links, batches arriving
20-65 ms after creation; times run from a batch's creation to its finalization. *Processes*: `workloads/local.toml` with
16 validators, 3,000 payments a second and `control_delay_ms = [5, 11]`, on one machine that other jobs kept overloaded
(load 49 to 350 on 32 cores), so only differences that repeat mean anything.

## Early announcements

The acknowledgement, the announcement and the poll are three delays during which the batch keeps spreading. Only
attestations prove availability, so an owner may announce on a guess: the median time to a quorum of its last 15
batches, minus those three delays.

A guess must not displace a batch that does have a quorum. A poll of 4,096 bytes has room for 96 candidates and 64 lanes
need 64, so early tips get the spare room, and the ordinary announcement still follows. Virtual time, p50 / p99 in ms:

| Lead, in delays | The poll waits for | Short of room, prefer | All up | 31 down | Leader's bytes per peer |
|---|---|---|---|---|---|
| No early tips | | | 142 / 158 | 221 / 239 | 465 KB/s |
| 3 | 1/2 of the answers | newest | 147 / 166 | 198 / 216 | 827 KB/s |
| 3 | 3/4 | newest | 127 / 160 | 196 / 215 | 701 KB/s |
| 4 | 3/4 | newest | 145 / 163 | 197 / 219 | 806 KB/s |
| 2 | 7/8 | oldest | 129 / 144 | 201 / 217 | 572 KB/s |
| 3 | 3/4 | oldest | 130 / 147 | 196 / 215 | 600 KB/s |
| **3** | **7/8** | **oldest** | **127 / 144** | **196 / 215** | **616 KB/s** |
| 3 | all | oldest | 127 / 142 | 196 / 215 | 620 KB/s |
| 5 | 7/8 | oldest | 126 / 157 | 198 / 235 | 666 KB/s |

Two wrong guesses. Not waiting for early tips at all was worse than having none: a batch that barely a quorum holds
needs nearly every answer. And preferring the newest tip left p99 where it was, because it pushed out an older tip that
would have succeeded. Waiting for all answers is slightly better here, but lets one slow validator delay every poll.

The ordinary announcement waits up to Δ/2 to share a packet with the next early one. With Δ, a sudden rise in the bulk
delay made a scenario test exceed its latency bound.

## Broadcasting votes, and lazier acknowledgements

Processes, three alternating runs each, in ms:

| Variant | Commit p50 | Commit p99 | Proposal to finality, p50 | Control thread, cores |
|---|---|---|---|---|
| No early announcements | 164, 190, 159 | 192, 262, 185 | 56, 57, 56 | 0.12, 0.11, 0.14 |
| Early announcements | 138, 162, 138 | 167, 237, 162 | 55, 57, 56 | 0.12, 0.12, 0.14 |
| and `acknowledgement_delay_ms = 25` | 149, 155, 144 | 192, 213, 173 | 57, 57, 57 | 0.10, 0.11, 0.12 |
| and `broadcast_commit_votes` | 137, 130, 178 | 171, 153, 290 | 43, 43, 46 | 0.13, 0.16, 0.12 |
| and `broadcast_all` | 130, 122, 168 | 167, 146, 259 | 42, 37, 43 | 0.16, 0.17, 0.13 |

Early announcements gained 21-28 ms in every pair. Each of the last three rows changes one setting of the second.
Broadcasting shortens finality by 10-20 ms with 16 validators, but adds n² messages per block, so it is off by default.
The forecast was expected to hide a longer acknowledgement delay; in the two quieter runs it still cost 6-11 ms.

## The leader was stuck in the narrow setting

On 64 hosts with everyone up, finality took 78 ms at low load and 149 ms at full load, against 48 ms in a run that
happened to stay wide. One wide round that took 2Δ, for any reason, selected narrow for 5 s; and narrow needs 63 echoes,
while a few hosts are always slow. The penalty had been sized against liars, and never against noise.

Now a single failure costs nothing, a repeated one costs 4Δ and doubles, rounds that were in flight together count once,
and "slow" includes the measured round trip. The next full-load run, which also had early announcements and the poll
deadline below, took 69 ms.

## The poll's deadline

With a round trip above Δ/2, a poll ended at exactly q answers, which certify few tips. That looked like the cause of
a 185 ms poll stage on 64 hosts. It was not: in virtual time with 13 ms links, exponential noise and five slow hosts,

| Wait after the q-th answer, as a share of its time | p50 / p99 | Blocks in 2 s | Leader's bytes per peer |
|---|---|---|---|
| None | 251 / 352 | 72 | 817 KB/s |
| **1/4** | **249 / 359** | **58** | **638 KB/s** |
| 1/2 | 249 / 371 | 48 | 409 KB/s |
| 1 | 257 / 389 | 41 | 342 KB/s |

Late answers already reach the next block, so waiting buys bytes, not time. Overlapping polls were not built: they would
save half of the excess of the poll cycle over `block_interval`, and at 64 lanes the candidates in flight do not fit.

## Three hops instead of six

From here on, every figure is `main` at 150,000/s on 64 virtual machines with 8 cores, none left out, as an unprivileged user, with Δ = 100 ms: commit
p50 / p99 in ms after the first 5 s of a 12 or 15 s run, one run each. The hosts were slower than when `7790a5d` took 205 / 304, and each cluster was
different: the most starved host lost 15-30% of its CPU in clusters A to C, and 32-51% in D. Only runs on one cluster compare, and identical runs
differ by 20 at p50 and 100 at p99. `stall-safety.md` has the protocol. Commit `748a5b1` has the switches of the designs that lost.

### A: the benchmark was the limit

| Variant | p50 / p99 | Proposal to finality, p50 |
|---|---|---|
| `7790a5d` | 284 / 736 | 99 |
| Fast votes, locks and commit votes to everyone (`2517393`) | 256 / 687 | 55 |
| and acknowledgements wait 30 ms | 231 / 682 | 49 |
| and no sealing by total wait | 239 / 639 | 46 |
| and commit votes through the leader | 239 / 804 | 59 |

The tail was the same for all of them, and lay between the validator and the client. Six load hosts each pushed 25,000 payments a second through one
user-space tunnel, whose thread was 88% busy. Later clusters have 20 or 24 load hosts.

The table also showed that a batch waited 70 ms from its quorum to a proposal, where half an interval and one hop would be 35. A poll had room for 97 candidates,
and confirmed announcements, which by then are stale, took 64 of them. `db5aa68` removes the owner's forecast: owners announce at sealing, and the leader polls the
tips around an age that it learns per lane. Polling every batch in flight would have been simpler, but is 10 KB per peer and block.

### B: packets are the bottleneck

| Variant | p50 / p99 | Proposal to finality, p50 |
|---|---|---|
| `7790a5d` | 317 / 462 | 116 |
| Learned ages, acknowledgements wait 30 ms | 236 / 458 | 68 |
| and a 100 µs time slice for the threads that only pass payments on (kept) | 226 / 346 | 66 |
| and `SCHED_IDLE` for verification and execution | 227 / 361 | 65 |
| Learned ages, no sealing by total wait | 231 / 417 | 63 |
| Learned ages, **no lock broadcast** (unsafe) | 187 / 302 | 56 |

So rule S2 costs about 45 ms at p50 on these hosts, although it adds no hop: it is a third of the control packets and most of their bytes. A control message took 15-17 ms
at p50, of which the workload adds 3. The learned ages have no run of their own against the forecast on one cluster, so their separate gain is not measured; relative to
`7790a5d` on the same cluster, p50 went from 53 ms better in A to 81 ms better in B.

### C: fewer packets

Two runs each.

| Variant | All-to-all packets per block; hops | p50 / p99 | Proposal to finality, p50 |
|---|---|---|---|
| 35 ms blocks | 3; 3 | 257 / 452, 237 / 426 | 64, 60 |
| Fast votes through the leader | 2; 4 | 260 / 422, 246 / 354 | 84, 74 |
| Commit votes through the leader | 2; 4 | 211 / 320, 244 / 776 | 61, 77 |
| Both | 1; 5 | 260 / 1,066, 268 / 825 | 79, 90 |
| The lock in the commit vote's packet (unsafe) | 2; 3 | 239 / 362, 206 / 314 | 55, 52 |
| A poll waits for 3/4 of the answers, not 7/8 | 3; 3 | 224 / 344, 220 / 342 | 58, 60 |
| **50 ms blocks** | 3; 3 | **204 / 331, 201 / 327** | 35, 34 |

The expectation was that routing through the leader trades one hop for a quieter network. It overloaded the leader instead: two of those runs had 9 and 18 view changes. The
3/4 rule looks 15-30 ms better, but it was not tried with 50 ms blocks, where the poll is no longer the cycle's limit.

### D: the leader's uplink

`7971b99` stops second certificates for early tips. This cluster was too noisy to price it.

| Variant | p50 / p99 |
|---|---|
| 35 ms blocks | 328 / 1,047 |
| and 10 ms between a proposal and the next poll | 256 / 451 |
| and the leader sends its clients elsewhere | 257 / 424 |
| 42 ms blocks | 263 / 560 |
| 50 ms blocks, two runs | 240 / 372, 256 / 470 |
| and the leader sends its clients elsewhere | 213 / 365 |
| and 35 ms batches without sealing by total wait | 259 / 469 |
| 60 ms blocks | 237 / 423 |

The interval is now 4n/5 ms. On a network where packets are cheap, that costs 8 ms against 35 ms blocks. A leader without clients won both of its comparisons, but the switch
misreported the leader's delay to move them, which is no design. It needs a "prefer another validator" signal in the API, and is the first thing to try next.

In D's `main-crash`, one of the 33 survivors was late with 38% of its messages, even with no client left: its host could not receive 77 MB/s. That is a 32nd fault, and the
network carried 103,000 payments a second, with 11,193 unresolved. Its links were untimely, so no one voted on a timer, and leaders were replaced every 1.2 s for nothing. Blame
timers now wait for timely links.

### The floor on these hosts

At 15 ms a hop: client to validator 8, sealing 10, a quorum holds the batch after 62, half an interval 25, attestation 20, three hops and two syncs 40-48, the receipt 12. That is
about 180 ms at p50 before any tail, so 130 / 200 needs cheaper hops rather than fewer. Each validator's tunnel carries an estimated 14,000 client packets a second beside 4,000 control
and 3,000 bulk packets, each with its acknowledgement. Not tried: a proposal encoded as a bitmap over its poll, control messages over UDP, and forwarding a complaint only when it
is not ordered at once (complaints amplify a congested leader's load 63 times).

## The interval at 64 validators, again

After a block had become cheaper for the control thread ([packets-and-wake-ups.md](packets-and-wake-ups.md)), `main` ran on 64 hosts for 12 to 14 s, once per row.

| Setting | Commit p50, p99 in ms |
|---|---|
| Defaults, with an interval of 51 ms | 178, 264 |
| `wake_interval_us=1` | 176, 264 |
| `verification_pool_us=1000` | 178, 257 |
| An interval of 40 ms | 172, 240 |

With 30 Byzantine validators, 51 and 40 ms gave 296, 672 and 287, 662. With 31 down they gave 385, 822 and 721, 3,398; in that last run one of the 33 hosts had 22% of its CPU
time withheld, and 9% of its control messages missed Δ. Three further runs were lost to a timeout of the script.

40 ms was the default for a few commits, and was withdrawn. The client's tolerance includes the interval, and two of its tests then failed: a view change demoted
three honest validators, and lossy links displaced 13% of the payments instead of 8%. A larger margin in the client failed five others.

## How many answers a poll waits for

A poll whose announced batches are certified still waited for 7/8 of the answers, for the sake of its early tips. That was tuned on links without a tail. On hosts, 3/4 had looked 15 to 30 ms better in cluster C.
`vatrena-simulator leaders`, in virtual time: commit p50 / p99 in ms.

| Share of the answers | Quiet, 64 validators, 2 seeds | Noisy, 64 validators, 2 seeds | Noisy, 64, another seed | Noisy, 32, 2 seeds |
|---|---|---|---|---|
| 7/8 | 79 / 104 | 273 / 387 | 302 / 421 | 273 / 390 |
| **3/4** | 79 / 104 | 270 / 382 | 297 / 418 | 272 / 390 |
| 5/8 | 77 / 104 | 261 / 374 | 292 / 411 | 265 / 383 |
| Only a quorum | | | 301 / 415 | |

So 3/4 gains up to 5 ms on noisy hosts and 5/8 about 10 ms, and neither costs anything on quiet ones. They change nothing while f validators withhold their votes, since every answer is needed then.

5/8 was committed first, and withdrawn. Only 3/4 has evidence from hosts, and 5/8 failed `load_beyond_the_links_keeps_goodput_and_is_over_within_seconds`. That failure says little: over 12 seeds, the mean goodput was 3,752, 3,788 and 3,755 a second for 7/8, 3/4 and 5/8,
and that test's bound on the worst second held in 5, 5 and 3 of them. The test is deterministic, but any change to the ordering can flip it.

With 32 validators on noisy hosts and f that withhold, the commit took 628 / 877. Polling younger early tips gave 625 / 897, and complaining after I + 4h gave 615 / 879. Waiting 4h for the answers gave 608 / 840, but needs a longer deadline for every leader.
