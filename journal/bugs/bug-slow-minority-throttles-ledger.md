# An honest minority with slow links throttles the ledger

**Found by** a model that wrote none of the code, while it tested [the fix for withheld bodies](bug-withheld-bodies-stall-settlement.md). **Partly fixed; the rest is that fix's cost.**

**Symptom.** Three of seven validators had links of 25 Mbit/s, and the others were offered 32 Mbit/s. Version 0.4.0 carried all of it and left the three behind. This version fell to 14 Mbit/s, and refused the rest.

**Cause.** The f slow validators request old batches urgently, exactly as the victims of withheld bodies do, so the windows fall to what one holder can spread.

**Why the fix stays.** An honest fast validator sees the same messages whether the other three fast ones are honest, or Byzantine and about to stop. In the second case every later settlement waits for the slow ones to fetch the backlog. So a bound on settlement under f faults requires that the ledger does not outrun the slowest f + 1 for long. The old fault let any Byzantine minority stop all service; this one needs many links that cannot carry the ledger: all f of seven, or over 16 of 64, for a rate below 45% of the paced one.

**What was fixed.** In virtual time the slow validators lagged by up to 74 s, because the rate recovered while they were still at their limit, and overran them again. It recovers only while blocks spread
within half a second. Once they have caught up, they pace the ledger, and lag by about 10 s at most (`slow_minority_stays_close_behind_once_it_has_caught_up` in `crates/lanes/tests/lagging.rs`).

**Still open.** The ledger runs at 14 Mbit/s for the half minute of that catch-up, and then at about 17 of the links' 21. A slow validator fetches batches that are still queued for it, and its requests time out behind that queue,
so a fifth of its link carries duplicates. `ledger_runs_at_the_rate_of_a_slow_minority` requires 90%, and is expected to fail. No finding names the cause.

| Tried, while the ingress is over 80% full | Mbit/s |
|---|---|
| Waiting 1.5 s for a pushed copy | 18 |
| That, and no timeout for 4 s | 19 to 20 |

Neither was kept: Byzantine validators can fill an ingress, and would then multiply the time to fetch a withheld batch.

**Later.** The timers now include [the measured delay in the send queues](../catch-up-under-load.md#duplicates-on-a-full-link), which a Byzantine minority cannot raise. In the test's interval, that raised the share from 76% to between 84 and 88%, so it still fails.
The remaining duplicates are answers without credit, which wait behind the pushes for longer than the median. Live priority for them gave 67 to 91% with six link delays, and lags of up to 41 s.

**In 0.8.0,** [result certificates release the windows](../certified-windows.md), which ends this.
