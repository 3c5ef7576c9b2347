# What each safety rule costs

Simulated with `vatrena-simulator leaders --validators 16 --seconds 8 --remove-rule NAME`: links of 8 ms, Δ = 100 ms, commit p50 / p99 in ms. The simulator charges CPU time but
gives control links no capacity, so packets are priced on hosts.

| Rule removed | All take part | f withhold their votes | Otherwise |
|---|---|---|---|
| None | 61 / 76 | 171 / 186 | |
| The wait before a vote (C2) | 62 / 75 | 67 / 86 | |
| The lock before the commit vote (S2) | 62 / 76 | 169 / 186 | About 45 ms at p50 on 64 hosts, where it is a third of the control packets ([ordering-latency.md](ordering-latency.md)) |
| The limit on verifications per input (S3) | 61 / 76 | 171 / 186 | |
| The timer of each proposal, and the window above the finalized height | 61 / 76 | 171 / 186 | |
| The leader's limit on complaints | 61 / 76 | 171 / 186 | |

These have no switch, and are priced by their definition:

| Rule | Cost |
|---|---|
| Barriers (S1) | One readiness check each, usually with no further system call ([input-barriers.md](input-barriers.md)). With all barriers, voting takes 26 ms where its three hops take 24 |
| The sync of the lock | One sync on the path of every block. That of the header is on the path of a fast vote only |
| The view-change wait (C5) | 2Δ per view change |
| Recovery (S4) | At least 2Δ without one validator's votes, after a stall of 10Δ, a suspension or a clock step |
| The send budget (S5) | Nothing below 6 MB/s of charged cost per link |
