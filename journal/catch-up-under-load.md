# Catching up under load

On 64 hosts, validators with idle cores stayed behind for as long as the load lasted. They received the newest batches, and fetched their few old gaps at 1 to 15 MB/s. Once the load had ended, they stored 415 MB/s.

The lanes' simulation showed none of that until it had requests for headers, and an ingress limit for the priority of catch-up. On a host with noisy delays, rate control lowers that limit to its floor, a quarter of the live rate: 16 to 19 MB/s at the main load.

All figures are from virtual time, in `crates/lanes/tests/lagging.rs`. 16 validators carry 15.6 MB/s on links of 50. One has no clients, and misses 6 s. Seven *liars* report height 0 where that is said.

## The limit of catch-up

The laggard loses 30% of its pushes, and its limit is at the floor. It then misses more than it may fetch.

| Rule | Time to catch up |
|---|---|
| All answers without credit travel as catch-up | Never |
| Requests for old blocks get live priority, up to twice the ledger's rate with the pushes | Never: the urgent answers for lost pushes filled the queues of catch-up, and 897 MB of requests were declined |
| And every urgent answer has live priority | 7.4 s. But on full links those are mostly duplicates that displace pushes: a slow minority ran at 65% of its links instead of 75% |
| And urgent answers have it only while the limit of catch-up is below the unused ingress rate (chosen) | 7.8 s; 4.5 to 5.9 s beside liars |

Only the requester knows which limit binds, so it marks the ticket. A source of version 0.6.0 returns the ticket unread, so no message changes.
The ledger's rate comes from the finalized headers, since the received bytes fall exactly when pushes are lost.

Not built: refusing pushes while a validator lags. It would have no fewer bytes to receive, and a quorum may need its acknowledgements.

## The budget at the sources

Four validators that requested headers without pause took every token before the lanes ran, and the catch-up took 7.9 s. With one budget for batches and one for the other protocols, each of which leaves the other half, it takes 4.0 s; the link needs 3.5.

Each validator also has a reserve at each source, and those of a quorum add up to the ledger's rate. Byzantine validators have it too. On links of 2.2 times the ledger's rate, where they request everything, the p99 until a quorum holds a batch was:

| Reserve | Over 6 to 8 seeds, ms |
|---|---|
| None | 363 to 462 |
| Used before the budget | 313 to 991 |
| Used after the budget, and only while the uplink has room (chosen) | 336 to 430 |
| That, and a higher rank for unfinalized batches of the own lane | 344 to 1,148 |

## The windows

With f liars and one laggard, no quorum reports a block. The ledger then ran at 1/64 of the link rate until the laggard was current, as it did with f down and under 8 validators.

| A block is released at the limited rate when | Result |
|---|---|
| All but one validator have it | No help beside liars. The slowest of three slow validators no longer counted as starving, and lagged by 31 s |
| This node has it | A batch's age could no longer count from the reports, so slow links everywhere would look like starvation |
| This node and half of a quorum have it (chosen) | The whole load, in both cases |

Byzantine validators gain nothing: with f false reports, a quorum never proved more than that one or two correct validators have the block.

## The order of the answers

`withholding_costs_little_more_than_a_crash_in_every_seed` had passed for an unknown reason, and these changes made seed 8 fail. Its Byzantine validators run the correct code with few pushes, so they fetch the whole ledger from saturated sources.
Those answered in the order of arrival and declined the rest, so an old batch was declined as often as a new one. One was requested for 1.6 s, while its requester received the ledger's rate. All three then counted as starving, and the windows shrank.

A source now answers a receiver's oldest batch first. Before, 4 of 120 seeds had a commit p99 over 230 ms, up to 483. Afterwards 1 of 100 had, with 240, and no validator starved.

## Duplicates on a full link

Two more tests held their bounds only by chance, and failed with every other change: `load_beyond_the_links_keeps_goodput_and_is_over_within_seconds`, and `slow_minority_stays_close_behind_once_it_has_caught_up`.
In both, 13 to 25% of the input were duplicates. The wait before a fetch and the timeouts came from the transport's round trip, which leaves out the send queues.

The answers to urgent requests now measure that delay, also after their timeouts. The median among the sources extends both timers, so Byzantine sources cannot raise it above a correct one's. Without a queue, it is 0.

| Extension of the timeout; of the wait; decay | Overload: mean goodput, 12 seeds | Slow minority, 6 link delays: share of its links; longest lag |
|---|---|---|
| None | 81 to 87% | 79 to 82%; 10 to 15 s, and up to 28 s with other small changes |
| 2; 0; 1 s | 84 to 90% | 81 to 84%; 9 to 13 s |
| 2; 1; 1 s | 87 to 92% | 83 to 84%; 8 to 15 s |
| 3; 1.5; 4 s (chosen) | 89 to 95% | 89 to 90%; 8 to 11 s |
| That, and live priority for every urgent answer | | 79 to 88%; 11 to 41 s |
| That of the fourth row, and a floor of 25% instead of 10% for fetching | | 85 to 88%; 10 to 17 s |

The request for an absent parent waits at most 300 ms longer, since a commit may need it. Without that bound, a bare quorum with two laggards held a batch after 1.05 s instead of 0.89; with it, the slow minority has 86 to 89%.

## Old blocks beside a mixed attack

With the changes above, a run of `main-byzantine` on 64 hosts still had correct validators that stayed 10 s behind. Fourteen Byzantine validators lagged, so no block counted as spread, and every request was urgent:
declined after 40 ms, and hedged. One laggard had 55 to 79 MB/s declined, and received more duplicates than first copies of what it fetched.

`crates/lanes/tests/mixed_attack.rs` has that workload with 32 validators. It showed the symptom only once reads took 25 to 50 ms, and hosts stalled. With reads of 50 ms, in MB/s:

| A request for an old block that has not spread | Fetched | Duplicates | Declined |
|---|---|---|---|
| Is urgent | 8 | 3 | 19 |
| Is not hedged | 15 | 0 | 14 |
| Is not hedged, is paced like catch-up, and may wait 500 ms at its source | 19 | 0 | 11 |

It still has the rank of an urgent request, and still counts as starvation. A second flag in the ticket lets it wait.

The last row was too slow for the victims of withheld batches: behind two holders of 32, their backlog stayed at 760 MB. They must try improbable sources. So an attempt whose likelihood is below an eighth
is still hedged, and charged at a discount. Their backlog then fell from 504 to 123 MB within 24 s.

In the same run on hosts, about 20 validators counted as starving, and the share fell to 31%: 66 MB/s, for a ledger of 76. The formula took the larger of what a quorum's holders spread and what all holders serve.
It now adds the further holders' part to the former, which gives 45% there, and the same as before with f starving. In virtual time, 4 holders of 24 validators kept their victims within 2.3 s for 48 s at 60%, and the new formula allows them 30%.

## What stays

| Expected failure | Attempt or argument |
|---|---|
| `validators_that_request_everything_do_not_fill_the_uplinks`, `a_validator_that_requests_without_pause_gets_a_small_share_of_the_uplink` | A source cannot tell such a validator from a laggard, and the runs on hosts asked for more for laggards, not less. The sum was 1.78 times the ledger with and without the reserve, against a bound of 1.75: the link is full either way. These answers have the lowest rank |
| `withheld_batches_arrive_about_when_they_are_finalized` | None of the changes above moved its 120 ms. A victim first learns a withheld digest from the leader's poll, which the lanes do not see. Passing that on would let any owner cause requests for batches that do not exist. Not built |
| `near_validators_that_withhold_and_do_not_relay_do_not_delay_a_hot_lane` | Still 230 ms against 150. A relay that offers capacity is known to drop copies only once it has. Not attempted |
| The worst second of `load_beyond_the_links_keeps_goodput_and_is_over_within_seconds` | Its bound of 80% holds in 8 of 12 seeds, and held in 4 to 6. The mean is now at least 90% in all, but full batches commit in bursts. Without any window, five seeds missed the bound on settlement |

With 5 validators and two down, commits still pause for 2 s while a survivor fetches 12 s of history on a full link. Admission does that, once nothing has settled for about 5 s.
