# Fixed deadlines, and a successor that the blame names

**Problem.** The deadlines followed five measured allowances, which Byzantine validators could inflate to Δ by delaying their votes. Each replacement of a leader also had an election view.

**Decision.** The leader must deliver blocks within a fixed time, validators fetch from each other what it withholds, and each blame names the successor. [protocol.md](../docs/protocol.md#reasons-to-blame) has the rules.

**Figures.** `vatrena-simulator incidents --validators 32 --runs 9`, with Δ = 100 ms: the median run's longest wait from sealing to commit, in ms, on quiet / noisy hosts.

| Incident | Before | First version | The same without the drain | Final |
|---|---|---|---|---|
| Crash | 473 / 997 | 437 / 959 | 436 / 889 | 448 / 876 |
| Crash that leaves a quorum | 769 / 1,737 | 793 / 1,314 | 794 / 1,296 | 793 / 1,310 |
| Silent leader | 958 / 2,696 | 953 / 1,478 | | 953 / 1,507 |
| Censor | 947 / 2,321 | 943 / a correct leader was blamed in one run | | 943 / 1,515 |
| Equivocation | | | | 862 / 1,308 |

In `vatrena-simulator leaders --validators 32 --outages 60`, the first version lowered the mean outage from 1.33 to 1.00 s, and the longest from 4.93 to 3.42 s. The lotteries differed: 125 terms against 115.

## What was wrong with the first version

- **It replaced correct leaders on links near Δ,** and its tests hid that by raising h. Two measurements came back, chosen by what Byzantine validators can gain. They cannot raise the round trip to a quorum
  above a correct peer's. The round trip to the leader counts for the two hops that cross that link, not for all six. With those, every earlier test passes at the default h.
- **The first commit had no lateness budget,** although it is the slowest one: it waits for the last activation. With 2Δ, one of nine noisy runs with a censor still blamed the correct successor, so it has 5Δ. The full 10Δ would have been the price of every leader that delivers round 0 to only some validators.
- **A nomination made any ticket eligible.** Every validator nominates itself if its ticket is the lowest, so validators that never voted won terms, which the election view had prevented. A slow leader was followed by ten more terms,
  and that scenario's p99 rose from 190 to 1,118 ms. Nominations now count only in a split election. Ignoring only self-nominations fails: a correct validator that the others wrongly exclude would then never agree with them.
  An adversary that votes until it is elected still wins its share of the terms.
- **It shortened a wait that safety needs.** Clipping stalls to the start of a deadline also clipped the stall from which a recovery computes its drain time. A review found it.

## Saturated hosts

On a quiet machine with 32 cores, `local-64-crash` and `local-64-byzantine` saturate the CPU at their Δ of 50 ms, and fail under both designs. Three alternating runs each, with h at least half of the quorum's round trip:

| Workload | Rules | Commit p50 in s | View changes |
|---|---|---|---|
| `local-64-crash` | Measured allowances | 5.9, 3.7, 2.7 | 4, 2, 4 |
| | Fixed deadlines | Not recorded, not recorded, 3.2 | 13, 13, 14 |
| `local-64-byzantine` | Measured allowances | 21.5, 20.6, 15.3 | 1, 4, 3 |
| | Fixed deadlines | 17.3, 16.2, 18.4 | 11, 14, 10 |

So the fixed deadlines replaced leaders until the back-off had raised h, at first always for complaints. Half of a round trip is the median hop, and a deadline must cover the tail.
h is now at least the whole round trip, as it was before. That did not end the view changes. Three alternating runs each of `local-64-crash` on an idle machine, in which the workload itself causes one:

| An owner polls for a complaint after | Complaints | View changes | Commit p99 in s |
|---|---|---|---|
| I + h | 2,223, 3,090, 3,176 | 11, 14, 14 | 16.3, 17.2, 15.4 |
| I + 4h | 1,554, 1,369, 1,558 | 9, 9, 11 | 14.5, 18.0, 11.1 |
| Never, which is no design | 0 | 1, 1, 1 | 15.1, 15.9, 11.6 |

So complaints cause all of them: a saturated leader must verify and order one from every lane, ten times a second. But they do not cause the latency, since batches took seconds to reach a quorum in every variant. The delay was left at I + h, which bounds a censor.

In one run each, `restart-storm` failed with a settlement after 7.0 s and 16 view changes. `tight-links` passed, and so did its variants `-crash`, `-byzantine` and `-silent`, with longest commits of 173, 713, 540 and 995 ms.
`local-byzantine` for 150 s at Δ = 100 ms had a commit p99 of 133 ms, a longest wait of 662 ms, and replaced only its equivocating leader.

## On 64 hosts

Five runs of `main` and `main-crash`, with a mean steal of 6 to 17%. No leader on a responsive host was replaced while at most f validators were faulty. A leader's crash gave its second a p99 of 512 ms in the quietest run.
One leader was replaced for late complaints, when its host lost 46% of its CPU time. Its successor's host was as slow, since the election ignores speed.

In one run with 31 down, 12 of one survivor's 32 inbound links were 0.5 to 5 s late. That is a 32nd fault: the survivor casts no vote without timely links to a quorum, and nothing committed.
Its peers still measured short round trips to it now and then, and replaced four leaders in vain.

In one run of `main-byzantine`, the p99 was 1,488 ms, and 500 to 900 ms in most seconds. Five Byzantine validators won elections in a row. The slowest 1% waited where two of their terms failed back to back: one after 0.6 s without a block and the next after 0.6 s, and later one that was late and one that equivocated.
A leader that delivered nothing stayed for about 600 ms instead of 390, probably because the round trips had raised h. One correct leader was replaced too, on a host that lost a quarter of its CPU time while it sent 30 MB/s of control messages.

Three later runs without faults, with a mean steal of 15 to 19%, each replaced one leader for late complaints. So did a run of 0.5.0 on those hosts. Each time the leader's messages were over 200 ms late by then.
Two of those hosts had lost 24 to 43% of their CPU time. The third had lost only 12%, but its control traffic had risen from 21 to 33 MB/s, probably with the certificates of complaints. So complaints may overload a leader that is merely slow. That is open.

**Not built: a leader that resigns because its host is slow.** It cannot tell its own slowness from that of all hosts, so a saturated network would change leaders without end. Voters can compare round trips, but Byzantine validators that are near them would then make every correct leader look slow.

## Complaints that reach the leader only on request

Four of 30,000 seeds blamed a timely leader, all with honest links of 0.8Δ and Byzantine validators that answer probes at once, so that h stayed at 0.4Δ. There were two causes.

- The owner had kept its complaint from the leader. That path crosses the link to the leader four times, and the deadline allowed for two. It now allows for four, so a Byzantine leader that answers probes late can censor for 930 ms instead of 810.
- With a window of two rounds, each proposal was made on the vote that opened the window. Such an input may not verify a complaint, so proposals passed it by. The leader now verifies it while the window is full.

## Rejected

**The drain** committed the blocks in flight before a departed leader was blamed. It was expected to save a block interval, gained nothing, and cost 70 ms on noisy hosts. The commit "Replace the measured deadlines and the election view" has it.

**Signed acknowledgements were rejected on paper.** A complaint would need q fresh signatures on one batch. Acknowledgements are cumulative and rate-limited, so holders sign different heights,
and a fast holder's signature expires before a holder that is 5 s behind signs. Repairing either needs a request by the owner, which is its poll again.
The latency model charges the polls about 75 ms. Owners now poll after I + h instead; the two designs were not compared by measurement.

## The price

The budget for late commits rose from 2Δ + 2h to 10Δ. So the proven bound on one term rose from 850 ms to 1.8 s where nobody inflated the old allowances; with inflation, it was 1.4 to 2.4 s.

## Tests that changed

| Test | Change |
|---|---|
| `commit_timeout_follows_the_commit_exchange` | Deleted with its rule. `byzantine_validators_do_not_extend_the_sustained_latency_bound` was its expected failure, and now passes |
| `corrected_clock_is_no_fault_although_the_last_block_is_dated_in_the_past` | Deleted: it needed one seed, which no longer draws the fault. `corrected_clock_votes_at_once_while_f_validators_of_an_odd_committee_are_down` scripts that fault, and asserts a time bound too |
| `leader_resigns_once_its_corrected_clock_shows_a_proposal_to_be_stale` | f validators now withhold their blames. Otherwise the peers replace the leader before it resigns |
| The simulator's time bound on each payment | It follows Theorem 5, so it allows the larger budget |
| `withholding_costs_little_more_than_a_crash_in_every_seed` | No longer an expected failure. Before, two of 41 seeds failed, one with a settlement that took over 3.9 s. With these rules, none of 400 did. Which rule fixed it is not known |
