# One overload signal

This replaces the rules of [admission-control.md](admission-control.md) and [client-failover.md](client-failover.md).

**Problem.** At Δ = 100 ms a validator queued about 2 s before it refused, and clients hedged from 0.4 s. So an overload first became extra
copies, and fifteen rules tried to contain them. They had been tuned one at a time. With 7 of 16 validators dropping half of their payments
from the tenth second of `tight-links`, on a busy machine, thousands of payments waited for their 30 s timeout in two runs of two.

## Admission

The window is still the commit rate times a target delay. The question was where the target comes from.

| Source of the latency without load | Judgment |
|---|---|
| The minimum of recent commits, as in BBR | A crash doubles the latency without any queue, and the window then shrinks each round. Under overload the minimum creeps up unless all lanes drain together. Not built |
| A window on undisseminated bytes only | Ordering would not count at all, but false acknowledgements would hide the queue. Not built |
| Measured ordering time up to 12Δ, three bulk round trips, and 250 ms | Chosen. It has no state but the rate, and a view change or a slow leader refuses almost nothing |

The settlement window lost its own estimator, and is two more seconds of the commit rate. A bound on memory alone would let execution fall
minutes behind, and nodes refuse reads after five seconds. The two levels of fair shares stay: they are no feedback loop, and with one level a
member could take the reserve by issuing credentials. The limits are renewed on the `commits` thread, not on `ingress`.

Two dependences of a commit on execution remain. Screening reads the ledger, whose lock the executor holds for one batch at a time. A repeated
transaction waits up to 100 ms for the first one's certificate, which is usually shorter than a commit of its own.

### By the rate of dissemination

The second option was built later. After a failover, a lane's load tripled while its commit rate had just fallen in the stall, and the time for ordering was added at that
old rate. So lanes refused clients with all of their batches acknowledged. The window now covers only what no quorum has acknowledged, at the rate at which batches reach one. What waits
for ordering is added in bytes, up to 12Δ of that rate, which is all that false acknowledgements could gain before. The term for a pause is gone.
[byte-budget.md](byte-budget.md#the-second-pass) has the runs.

## The client

One measure, *lateness*, replaces overtaking, cohorts, the overload delay and the late fraction. One score and its ranking replace four floors.
Nothing is refunded: a validator that needs hedges for more than one copy in 32 is demoted, so the healthy ones stay within the bucket's rate.

The closed-loop test has lanes whose uplinks carry 2.2 equal shares, so at 90% load a bare majority runs at 94%. What it found, in order:

| Finding | Change | Result |
|---|---|---|
| Under overload a censor is the only validator that is never busy, so it got the whole backlog. Old and new hedges then shared the tokens: waits of 21 s, and some payments never settled | The release rate is per free validator, and a copy that is three times too late needs no token (together) | 3.5 s, and a tenth of the refusals |
| Displaced clients kept their substitute, so some lanes were over their uplink for good: p99 550 ms after a crash of 7 of 16 | Payments leave in proportion to a difference in score | 260 ms |
| With all payments leaving at a difference of 1.25, 33 lanes oscillated at a p99 of 600 ms | All leave at 4.25 | 290 to 520 ms by second. 8.25 was no better |
| Censors of one payment in twenty stayed healthy: p99 630 ms | A loss weighs 32, and the average is twice as long | 260 to 300 ms |
| Validators that refuse everything keep perfect scores, which made honest ones look bad | One that has just refused does not set the standard | Applying that to promotions too let censors back in |
| Probes rode only on first copies, so a quarter of the committee stayed demoted through an overload | They ride on any copy, and have their own tokens | All lanes in use |
| A loss of one copy in eight everywhere displaced 33% of the payments | Differences count relative to the noise | 4% |

The simulator's `traffic` command, with the real bulk plane, found two more. Each has its own figure:

| Run, 16 validators | Change | Duplicates before, after |
|---|---|---|
| About 120% of capacity | While payments queue, a validator that refuses is hedged three times later | 4.6%, 1.7%; goodput rose by 5% |
| 7 withhold bodies, which delays honest lanes too | The limit rises with the noise among the best quarter | 6.5%, 3.6% |

**Tried and dropped:** a heavier weight for a copy that the validator has skipped. It finds censors sooner among lanes that all stall often (p99 about
800 ms instead of 1,100), but it displaced 13 to 17% of the payments when the clients' own links lost packets.

Real processes, `tight-links` at a quarter of its rates, with the earlier bulk plane, on a machine that other jobs kept busy. One run each:

| Run | Version | Commit p99, longest (ms) | Hedges | Repeats in the log |
|---|---|---|---|---|
| 7 censors from the tenth second | Before | 1,809; 9,783 | 15,624 | 8.4% |
| | After | 153; 569 | 986 | 0.5% |
| 12,000 a second for 10 s, far beyond capacity | Before | 13,689; 15,154 | 18,035 | 7.0%, at 5,354 commits a second |
| | After, without the two changes above | 7,848; 8,970 | 10,476 | 5.5%, at 6,723 |

At its full rates, `tight-links` showed a fault that neither model had: the censors kept a quarter of their traffic, and p99 stayed near 400 ms. The
benchmark sends 0.5% of its payments twice. A spare copy that a censor committed counted as a timely probe, and one that it dropped was never missed. Now
only a probe can lower a demoted validator's score: p99 230 ms over the run and about 150 from the third second of the attack, the longest commit 584 ms.

With the new bulk plane, on 64 hosts and in the simulator:

| Finding | Change | Result |
|---|---|---|
| Validators that committed in time but executed late lost their clients, honest ones under overload too | A lookup weighs a quarter of a lost commit | The simulator's overload keeps its lanes in use. Not rerun on hosts |
| A crash of 31 caused 67,000 refusals, since the load of a lane doubles during the view change | A pause counts twice in the target delay, up to 12Δ. Doubling all of the ordering time lengthened the queue under overload | 275 refusals, then 5, in the closed loop. Not rerun on hosts |
| Under overload a censor that had just returned was the only free validator, and got one payment's hedges three times | Such a hedge waits for a validator that has been healthy for a while | Longest wait up to 5.8 s before, and up to 4.4 s after, over six seeds |

On real processes at real-time priority, with 7 of 16 from the third second of `tight-links`. One run each; the first figures are of an earlier commit:

| Behavior | Finding | Change | Result |
|---|---|---|---|
| `silent` | Honest validators were busy with the first hedges, so later ones went from one silent validator to the next | A hedge waits for a validator that is committing | Longest wait 2,157 ms, then 1,445; 18,058 hedges in 14 s, then 4,666 in 12 s |
| `false_ack` | Their execution lags, and lookups went to them too | A lookup goes where settlements are current, and a late settlement counts at once | Settlement p99 2,451 ms, then 1,684 |
| | A slow third raised the typical latency to its own | Lateness beyond the limit is left out of it | 1,481; the longest wait fell from 6,585 to 2,226 |

## Open

- Validators that commit in time and execute late keep a part of their clients, so settlement under `false_ack` misses its target of 800 ms.
- The payments in flight when f validators begin to censor take a hedge: 600 to 900 ms where a crash costs 550. That is about 0.2 s of traffic.
- A validator that passes probes and then censors repeats this about four times in its first minute, and then once a minute.
- Censors of fewer than one payment in about 30 are not demoted, and lose only a part of their clients.
- While every lane stalls for half a second once a second, censors of a quarter of their payments are only partly told from the rest.
- Under overload, censors of half of their payments return by chance, since an idle lane answers probes early. The longest wait is then 3.2 to 4.4 s,
  where the queue explains 3.
- Beyond capacity, the simulator's seven lanes carry about 84% of their links' rate, and at least 86% just below it. A longer queue did not raise that.
- An overload ends when the excess has drained: 2 s of capacity take 4 s at half of the load, and 20 s at 90%.
- Saturated, the real processes of `tight-links` carry 26,000 to 28,000 payments a second, where the simulator carries 38,000; the cause is not known.
  At 34,000 for 10 s (`tight-links-overload`) the repeats were those of the workload plus 0.1%, and p99 was still 800 ms ten seconds later, at 20,000.
