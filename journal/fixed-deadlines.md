# Fixed deadlines, and a successor that the blame names

**Problem.** Byzantine validators could inflate the measured allowances to Δ, and each replacement had an election view.

**Figures.** `vatrena-simulator incidents --validators 32 --runs 9`, with Δ = 100 ms: the median run's longest wait from sealing to commit, in ms.
Only the drain, which commits the blocks in flight before a departed leader is blamed, was measured by itself.

| Incident | Before, quiet / noisy | After | After, without the drain |
|---|---|---|---|
| Crash | 473 / 997 | 437 / 959 | 436 / 889 |
| Crash that leaves a quorum | 769 / 1,737 | 793 / 1,314 | 794 / 1,296 |
| Silent leader | 958 / 2,696 | 953 / 1,478 | |
| Censor | 947 / 2,321 | 943 / failed: a correct leader was blamed in seed 5 | |

In `vatrena-simulator leaders --validators 32 --outages 60`, the mean outage fell from 1.33 to 1.00 s, and the longest from 4.93 to 3.42 s. The lotteries differed: 125 terms against 115.
A leader that orders 190 ms and commits 240 ms late is replaced under both designs, but the p99 of that scenario rose from 190 to 1,118 ms, with 11 terms against one. That is unexplained.

**A wrong guess.** The drain was expected to save a block interval. It gains nothing, and costs 70 ms on noisy hosts. It can pay only together with a proposal before activation, which is not built.

**Signed acknowledgements were rejected on paper.** A complaint would need q fresh signatures on one batch. Acknowledgements are cumulative and rate-limited, so holders sign different heights,
and a fast holder's signature expires before a holder that is 5 s behind signs. Repairing either needs a request by the owner, which is its poll again.
The latency model charges the polls about 75 ms. Owners now poll after I + h instead; the two designs were not compared by measurement.
