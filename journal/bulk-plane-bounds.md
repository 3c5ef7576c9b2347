# Bounding what a peer can cause on the bulk plane

## Problem

A model's review stopped settlement for good with 300 KB of unsigned batch headers. An invalid batch made the receiver request its id
as an ancestor, those requests never ended, and they ranked ahead of every ordered block in one window. Signed batches with absent
parents did the same. Going through the other inputs found more of the kind:

| Input | What one Byzantine peer, or 31, could do |
|---|---|
| Forged headers | Fill an honest lane's quota while they awaited a verdict, or displace the genuine copy of a batch |
| Valid batches | Fill the verification queue, whose back-pressure then paused every peer |
| A large branch, then a small ordered one | Store data at link rate for ever, since finality freed the quota |
| Relay targets | Take half of a relay's uplink per owner, so all of it together |
| A range, one batch per timeout | Restart the timeout 32 times |
| Batches for two honest holders only | Order data faster than those can serve it, with execution waiting behind it |

Unless stated otherwise, the figures are from `crates/lanes/tests/load.rs` and variants of it: real state machines in virtual time, links of
2 Gbit/s and 25-55 ms, an instant disk, and no grants. They are deterministic, and they are a model.

## Ordering no faster than data spreads

A holder cannot tell 31 honest validators that lack a Byzantine lane from 31 Byzantine ones that claim to lack an honest lane. So no rule
can single out the guilty lane, and any rule that believes reports of lag needs a floor above the ledger's rate. Considered, not built:

- **Gate on the certified height.** Byzantine validators and two honest ones can certify results while the other 31 fall behind.
- **Gate on the holder's serving queue.** Byzantine requests would stop an honest hot lane.
- **A total rate per validator.** Sixteen disjoint pairs of holders admit sixteen times that rate.
- **A fixed window per lane.** The hot lane needs 13 MB or more, and 31 times that is the backlog.

Built: a window per lane whose sum is fixed, divided by each lane's share of the recent log, and released by reports of assembled heights.
It gates holding, not storing, so a throttled batch that gets ordered anyway needs no fetch.

The test has 32 validators. 15 are Byzantine and silent, and each offers 50 MB/s to two honest holders; the honest lanes carry 20 MB/s.
Without the window, 2.25 GB were ordered and unassembled after 3 s. The table has the age of the oldest block that some honest validator
lacked, after 18-20 s. "False" means that the Byzantine validators report every block as assembled.

| Design, cumulative | One pair of holders | The same, false | 15 pairs | The same, false |
|---|---|---|---|---|
| The window alone | 17.4 s | 18.8 s | 4.7 s | 6.4 s |
| A busy source delegates its waiting peers | 3.7 s (10.4 before that) | 17.8 s | 19.5 s | 18.8 s |
| The next block bypasses the fetch window; absent batches dilute shares | 5.7 s | 16.0 s | 11.5 s | 17.8 s |
| Subscribers get only held batches | 7.5 s | 11.9 s | 7.4 s | 8.9 s |
| Twice the budget for unspread batches; 36% instead of 40% on a quorum's word | 6.9 s | 9.5 s | 1.5 s | 11.9 s |

The window bounded bytes from the start, but two holders alone spread about 15 MB/s, so the bound was useless in seconds. Delegation raised that to
80-100 MB/s, and first made things worse: subscriptions spread stored batches that no window had admitted, and these took the budget of the block that
everyone was waiting for. A holder also saw its own Byzantine lane as the whole log, because the batches that it lacked counted as nothing.

**Open.** The delay under this attack is still 2-12 s, and honest lanes lose throughput meanwhile. With false reports it was still rising in one of the two
runs when they ended, so that the swarm always sustains 36% of the link is not shown. [A later review](bulk-plane-review.md) found that it does not.

The simulator then found two faults on 200 kB/s links. Ancestors shared the urgent queue at the *source*, and a minimum window of 1 MiB was five seconds of such a link.

## Disk

Batches that no block orders have a budget per lane. Valid payments cannot be told from a busy member's, so the only rule for ordered data is that the last
tenth of the disk goes to lanes that have used less than an equal part. Two honest validators with larger disks defeat it. A quota per member in the ledger would not
have that weakness, and was not built.

## Speed

**Withheld bodies.** A validator that had to fetch a lane three times in a row subscribes to its source. With 15 withholding lanes of 1 MB/s, assembly follows finality by 18 ms
at p50 and 62 ms at p99. With real processes (16 validators, 6 of them `withhold_body`, 5,000 payments a second, one run each on a machine with a load average above 100), settlement minus commit
at p50 was 20 ms, and 45 ms at `7790a5d`. Their p99 figures are noise.

**A hot lane's first second.** The owner planned its copies by a rate estimate with a time constant of 0.2 s, so a burst went to all 63 peers directly and queued. It now also counts its
send queue. That and windows that follow the log's shares from the first block were changed together, and took the time until a quorum holds a lane of 36 MB/s from 214 to 98 ms at p50, and from 556 to 142 ms at p99.
After the first second it is 99 and 112 ms, which is two hops and the relay's transmission.

**Catch-up.** The window of at most 24 MB is gone. Requests are paced to the spare ingress rate, and certificates are requested from several peers at once. Pacing only the requests marked
as catch-up reached 87%, 66% and 35% of the spare rate at delays of 25 ms, 1 s and 2 s: a node that has the headers but not the bodies considers every block recent. Pacing all of them reached 95%, 104% and 106%,
not counting the first round trip (above 100% because live batches take one delay to arrive). With real processes (7 validators, 18 MB/s on 500 Mbit/s, one validator 1-2 s away and cut off for 20 s, one run each),
it caught up in 19.9 s, and in 53.8 s at `7790a5d`. The transfer alone needs about 10 s; the rest includes reconnecting, and was not broken down.

**Sharing the scores.** Header sync took 0.93 s among honest peers and 2.19 s with 31 silent ones on the shared table, against 0.93 and 2.21 s with its own.

**All links 2 s slower for 5 s.** Holding was normal as soon as the delayed batches had arrived, but assembly stalled for another 3.8 s: relays had dropped part of the burst, and the
fetches waited one stale median round trip. The estimate now falls at once, and waits are shortened with it. Both are normal 3 s after the links are.
