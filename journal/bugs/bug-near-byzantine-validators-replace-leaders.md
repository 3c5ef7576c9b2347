# Byzantine validators near everyone replaced correct leaders

**Found by** a model that wrote none of the code, while it checked the documented limit of links of 0.9Δ.

**How it showed.** With five state machines and one payment a second, correct validators blamed a correct leader on links of 0.6Δ at Δ = 100 ms, and of 0.4Δ at Δ = 200 and 500 ms.
With one distant voter under a near leader, 0.4Δ and 0.2Δ sufficed at Δ = 100 and 200 ms. One such blame ends the term, since the Byzantine validators add theirs.

**Cause.** The deadlines followed two measurements that Byzantine validators control: the round trip of the fastest quorum, and the time from a commit vote to its certificate. They answered and voted at once,
which kept h at 16 ms. Each announcement to a distant leader, and each commit for which they withheld their votes, then drained the lateness budget.

**Fix.** Byzantine validators cannot lower a round trip between two correct ones. So h is at least the round trip to the leader, and the commit deadline covers the longest round trip to a timely peer.
Both have the limits that the time to a certificate already had, so the table of bounds in docs/protocol.md is unchanged. A scan of these attacks, with links of 0.3Δ to 0.99Δ at three values of Δ, finds no blame.
That is no proof: the time to order a batch still follows the leader's link only up to Δ/3.

**Tests.** `crates/consensus/tests/cluster/distant_leaders.rs`.

**Cost.** The table's second column is easier to reach. It took a Byzantine leader with f helpers and one committed block; now a leader gets it by answering probes late (1.9 s instead of 0.7 s for one that serves nobody).
Any one slow or Byzantine peer adds up to 252 ms to C at Δ = 100 ms. A correct leader on a slow but timely link stays in office. A crashed leader is replaced as fast as before.

## Open

| Attack | Why it stays | Expected failure in `crates/consensus/tests/cluster/known_issues.rs` |
|---|---|---|
| Byzantine validators keep the blame of a validator that lost its link to the leader, and add theirs later | A blame names only its view, and a certificate must convince a validator that was down. An expiry would put clocks into the view change. Each stray blame ends one term at most | `byzantine_validators_cannot_use_the_blame_of_a_validator_that_has_reconnected` |
| A quorum's execution lags at a change of the committee | A validator may accept the boundary block only after executing the approval (E2), and the leader cannot see who has. A leader that waited could not be told from one that refuses the change | `execution_that_lags_at_a_change_replaces_no_leader` |
| A validator that was faulty during a view change holds a lock that the leader never learned | It must reject round 0 (Lemma 3), and a second round 0 would be an equivocation | `lock_that_a_recovered_validator_reports_late_replaces_no_leader` |
| Floods saturate the leader's CPU | Seen only with measured CPU time, which is not reproducible | None |

A model that wrote none of this checked the first three rows, and found no small fix.

- **The stray blame** takes f + 1 faults at once: the closed link, and the f validators that keep the blame. A grace period before that blame would delay the replacement of every crashed leader.
- **The lag at a change** can be fixed with signed statements, which the leader would forward with the boundary block. Any further unsigned round fails as the first does, since f liars and the leader are a quorum. That is a new message, and was not built.
- **The late lock** could be dropped on the votes of f + 1 others, since one of them is correct and satisfies Lemma 3. With an odd n those are a certificate already, and with f validators down there are only f.

## Two seeds of the simulator

Their traces show the same cause. The correct validators are 0.8Δ apart, and f near Byzantine ones keep h at 0.4Δ, so the premise of Theorem 4 does not hold. Both seeds still fail.

| Seed | What happens |
|---|---|
| 1200079517 | A correct validator adopts a higher lock during the view change, and reports it at its activation. That report is due one round trip, 32 ms, after the leader's activation, but the leader waits only 3h, which is 24 ms. The validator rejects round 0, and the Byzantine ones withhold their votes. That is the third row above, with a slow link in place of a stall |
| 1200089916 | `window_rounds` is 2, and the window admits two blocks in 130 ms. A complaint waits 180 ms for its proposal, and is uncommitted after 350 ms, while T is about 290 ms. Such delays exhaust the budget. The deadline of a delivery starts when the window opens, but that of a commit does not, since a Byzantine leader could extend it by filling the window |

A wait for the slowest live peer's round trip would fix the first. But a Byzantine peer could then spend the leader's whole budget for deliveries by answering probes late, on links that h covers. The back-off ends both by raising h.
