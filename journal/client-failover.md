# Client failover

**Problem.** With 31 of 64 validators dead, censoring or slow, half of all first attempts fail. No payment may wait over 3 s, and p99
must recover within 5 s. Yet during a view change *every* payment is late, and hedging them all would double the load on a network
that is recovering.

**Design.** The clients of a process share a scoreboard, a hedge policy and one spare connection per validator. A request is hedged
freely only when it is *overtaken*: one that started later has completed. Otherwise the group has 20 hedges a second, which is enough
for a client alone, and in a large group produces the evidence for the rest. Demoted validators get duplicates, never an only copy.

Not built: a connection per client for each hedge (30,000 handshakes at the worst moment), and a plain timeout (every pause longer
than the timeout hedges everything in flight, by construction).

**Measuring.** The development machine ran at a load average of 40 to 300, which made real timings useless for tuning. The failover
tests therefore run the real library, with TLS and HTTP/2, against mock validators under Tokio's paused clock. Their figures are
virtual time; `docs/api.md` has the current ones. The real runs below are single runs on that loaded machine.

## What went wrong, in order

| Finding | Evidence | Change | Result |
|---|---|---|---|
| An async mutex around certificate verification formed a convoy once the client was short of CPU. Receipts waited, fetched certificates and were hedged, which added load | `local`, 10 s, 300,000 payments: commit p50 4.3 s, 32,983 certificate fetches, 170,835 hedges | A blocking mutex; losing hedges limited to 5% instead of 50% (changed together) | p50 122 ms, 31 fetches, 6,187 hedges |
| "Overtaken" was true at the start of every pause: a payment that just missed the last block was overtaken by a slightly later one that made it | Virtual time, 30,000/s, one 450 ms pause: 818 hedges, 46 of 64 validators demoted (138 probes) | The overtaking request must have started half a typical latency later, and something must have completed since | 40 hedges, no demotion |
| 32 receipts are under a millisecond of a hot validator's traffic, so any short stall demoted it | 75,000/s on one validator: 62% of payments displaced after 1,509 hedges | Average over 32 receipts or 0.5 s, whichever is longer | Unit test only. A rerun on the loaded machine, with real stalls of hundreds of ms, still displaced 71% |
| A liar could refuse as overloaded just before each hedge, forever, with no penalty | By reading | A refusal after half a typical latency counts as late | Virtual time, 31 such liars: p99 154 ms after 1 s |
| Hedges that *win* are refunded, and under overload they often win, because queues are uneven | 16 hosts, power cut at 150,000/s: 1.1 million hedges and 636,000 lookups | Under overload a hedge waits 1.5 s; see `admission-control.md` | Not rerun on hosts |

## Slow validators, and where a hedge goes

Virtual time, 64 validators, 1,000 payments a second, healthy commit p99 154 ms.

| Finding | Change | Before | After |
|---|---|---|---|
| With 31 censors, half of the first hedges went to another censor | A hedge prefers validators that have committed a later payment | p99 593 ms in the first second, longest 645 | 392 and 415 |
| A validator on a starved host is too fast for a hedge, so it was never demoted | A commit far slower than the mean of the copies sent in the same 25 ms counts as late | Not run; by construction 6 such validators keep the p99 near that of the first second | p99 203 ms in the first second, then 153 |
| On 64 hosts, congestion at the load hosts displaced 40% of the payments, and 54% with the rule above | The late fraction is compared with the committee's median | One copy in eight delayed everywhere: 1,957 of 8,000 displaced | None |
| On 64 hosts with 26 Byzantine validators, the slowest 1% spent 704 ms before the copy that won. With a few honest validators demoted too, only 3/8 were healthy, which counted as overload, so hedges waited 1.5 s and no censor could be demoted | Overload means that most healthy validators are late. At the limit, a demotion promotes the best suspect. A late probe halves the count instead of clearing it | 26 censors, 14 more stalled for 1.4 s, then 5 more censors: longest wait 1,702 ms | 834 ms. The test's limit was first guessed at 800 and is 1,000. Not rerun on hosts |
| The first guess of the typical latency was 3Δ, or 1.5 s at Δ = 500 ms | A constant | | Not measured apart |

Not built: hedging every copy at a validator the moment it is demoted. The first payments of a fault set the p99, and they are what
causes the demotion.

## Open

- Absence has no proof, so "not found" costs f + 1 calls. A state tree ordered by name would fix that for accounts.
- A validator that is slower than the rest by half a typical latency loses its clients. That balances load, but it also makes a
  benchmark with one hot member less skewed than its file says; the report's `displaced` counter shows by how much.

## Hedges that win can still overload the network

`main-byzantine` on 64 hosts collapsed to a p99 of 8.6 s at `cf18771`. The 34 honest validators carry all clients, near the limit of those hosts. Runs of 20 s on one
cluster, one each, commit p50 / p99 in ms after 5 s:

| Variant | p50 / p99 | Longest wait | Hedges, of 3 million payments |
|---|---|---|---|
| `7790a5d` | 1,201 / 4,192 | 7,635 | 272,000 |
| Every win is refunded twice | 1,308 / 5,423 | 13,602 | 992,000 |
| and lanes' windows release 85% of the link, not 36% | 1,576 / 6,304 | 14,533 | 1,145,000 |
| and history is served at 2%, not 15% | 1,291 / 5,620 | 14,150 | 979,000 |
| Every win is refunded, and 3/8 healthy counts as overload again | 1,121 / 4,215 | 9,994 | 670,000 |
| No win is refunded | 406 / 1,162 | 27,750 | 157,000 |
| The same at 100,000 payments a second | 239 / 624 | 5,235 | 64,000 |

The first guess was the new windows, and it was wrong. The budget assumed that a hedge under overload loses. With uneven queues half of them win, so the budget grew without
bound and added a third to the load. No refund at all starves the requests that were censored at the onset. Refunds are now limited to half a second of traffic a minute, and a
request older than a second may overdraw the budget. The first version (`2514452`) allowed that much every ten seconds and let the debt decay, which still came to 22% hedges: over 60 s it
collapsed to a p99 of 26 s with 106 payments unresolved, and `main-leaders` to 4.3 s. `docs/performance.md` has the result.
