# Voter sets

## The problem

With 31 of 64 validators down, release 0.7.0 had a commit p99 of 438 ms on the calmest hosts, against 284 to 332 ms with all up. A block was final 153 ms after its
timestamp instead of 39. The cores were idle: every block waited Δ = 100 ms, because a fast certificate needs E = 48 votes. A network that configures a safe Δ of 400 ms
pays that on every block once a quarter of its validators are down.

## Options

The latencies in this table are estimates of a model, as commit p50/p99 in ms for 64 validators with 31 down.

| Option | Calm hosts | Two slow hosts | Verdict |
|---|---|---|---|
| 0.7.0 | 275/326 | 470/671 | |
| Voter sets, with availability at f+1 | 168/219 | 327/489 | Chosen |
| An absence lease: q signers name up to f disconnected validators, and all thresholds fall to 25 | 140/188 | 212/341 | Forks |
| A voter set of f+1 | | | Forks without Δ in an even committee (P7); mutation `small-voter-set` |

The lease fails because a hung validator looks like a paused one for 60 s. If 31 are Byzantine and 31 correct ones pause, the other two sign the lease, and Byzantine keys
alone then make every certificate. A voter set proves nothing about anyone: it only fixes which votes both rivals must use.

## Encoding

- `Wide` still means all voters, and a set of all voters is invalid. So a healthy network sends and stores the same bytes as before, and each round has one encoding.
- A set is 32 bytes for any committee. That is less than the 40 of the end of an epoch, so no size limit changes, and clients only skip it.
- An echo carries the set that its fast vote signs. Reading it from the parent's header would save 32 bytes, but echoes overtake proposals, and a wrong guess would mute a correct peer.
- A header with an invalid set is not buffered. Otherwise a Byzantine leader could make an upgraded validator serve it to one of 0.7.0, which cannot decode it.

## The selection

These policies were rejected on paper, before any was built.

| Policy | Why not |
|---|---|
| Omit members once a round has needed 2Δ | The leader learns that after 2Δ, and the rounds proposed meanwhile fail too, so an outage lasts 4Δ. It now notices after h |
| Time a round from its parent's certificate | In a pipeline of failing rounds, each is certified one block interval after its parent, and none looks late |
| One growing penalty for every late vote | With noise, a small set is overdue more often, which excludes more members. That state would last, although all voters together would be fast |
| Fall back to narrow rounds after a failure | With q correct validators up, a set of those is never slower. On slow hosts the old comparison with Δ would select narrow and add Δ |
| Readmit a validator that echoes promptly | A withholder does that whenever it is no member. Only a growing exclusion bounds its gain |

The threshold rounds down, so every second additional member is free. With 33 of 64 up, the set has 34 members and the threshold 33.

## Results

The simulator's model of `main`, with 64 validators for 8 s of virtual time and one seed (`vatrena-simulator leaders --filter main, --seconds 8`, with and without `--no-voter-sets`). Commit p50/p99 in ms:

| Silent validators; noise | Without voter sets | With | With f+1 attestations too |
|---|---|---|---|
| 0; 40% | 149/208 | 149/207 | 149/205 |
| 0; 80% | 265/369 | 265/369 | 264/371 |
| 31; 40% | 396/504 | 276/381 | 273/345 |
| 31; 80% | 589/745 | 488/668 | 455/608 |

`workloads/local-large-delta.toml` has Δ = 400 ms, and kills 7 of 16 validators. These runs alternated on a machine with 32 cores and a load average of 160 to 580, so single tails are noise. The new version was a test build.

| Commit p50/p99 in ms, without the first 5 s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.7.0 | 540/583 | 545/601 | 542/1,474 |
| Voter sets | 129/168 | 136/584 | 125/160 |

With the first 5 s, the p99 was 781 to 1,251 ms, and 814 to 1,451 with 0.7.0. The kill itself costs 2Δ in either, for a failed wide round or for the view change.

On 64 hosts, one run of each: healthy, 157/214 with 0.7.0 and 158/215 with voter sets. With 31 killed and one very slow survivor, the median time from a block's timestamp to its receipt fell
from 223 to 164 ms, but the commit latency did not improve (see below), because every batch still waits for that survivor's attestation.

A review attacked the selection in virtual time, with 31 Byzantine validators of 64 and Δ = 50 ms. In each set, only the fewest members that can delay it misbehaved. Commit p50/p90/p99 in ms:

| Their fast votes | Without voter sets | With |
|---|---|---|
| Withheld | 86/96/133 | 36/46/46 |
| Invalid | 86/96/108 | 36/46/142 |
| 45 ms late | 81/93/93 | 41/86/114 |

Invalid votes escaped the exclusion, because they were not missing. Their senders now get the longest one. Votes just under Δ still cost only a second, and so that row stays: its p99 is worse than before.
Letting that exclusion grow only for large groups would leave the last two liars, which can delay a set of 35 every second, so the p99 would not change.

## Availability at f+1 lost

In an even committee, f+1 attestations already include a correct holder, and a bare quorum would not wait for its slowest member. Commit 9b5072d6 has that rule behind a switch. The model
put its gain at 9 ms at p99 on calm hosts, and at 80 to 250 ms with two slow ones. It passed 2,500 seeds of the simulator without a safety failure, and keeps every promise as worded.

A review found that it loses data in a case that 0.7.0 survives. Validators without a write-ahead log continue once f+1 peers with one have answered (C7), and that relies on q + (f+1) > n.
With f+1 attesters, those two sets can be disjoint. Take four validators in two sites, where the owner and its neighbor attest, and the other site commits before the body has arrived. If the first
site loses both disks, the committed batch is on none, and the network resumes without reporting a loss. A test in virtual time reproduced that.

Its gain was real. On 64 hosts at 150,000 payments a second, with 31 killed and one survivor whose steal was 56 to 59%, one run of each gave these commit latencies in ms:

| | p50 | p99 | A second's p99 in the last ten seconds |
|---|---|---|---|
| 0.7.0 | 518 | 1,624 | 512 to 893 |
| Voter sets | 592 | 1,441 | 537 to 1,450 |
| Voter sets and f+1 | 354 | 4,932 | 311 to 430 |

With f+1, ordering no longer waited for the slow survivor, which fell 170 blocks behind when its rate control throttled it. Once the windows were full, commits stopped for 5 s. So the rule would also
need another flow control. Any second attempt must first make C7 wait for q stored answers, and must say that it tolerates one lost disk fewer than 0.7.0 does in practice.
