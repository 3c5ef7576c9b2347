# Review of the relaxed consensus tests

A model that wrote none of these changes judged each. "Expected failure" means a test in `crates/consensus/tests/cluster/known_issues.rs`.

## Excuses in the simulator's checker

| Excuse | Verdict |
|---|---|
| Any recovery excused every blame, and postponed the progress check by up to 66 s if a validator was Byzantine (f4ddfbe) | **Narrowed.** A recovering validator counts as faulty, and others' blames are excused only while fewer than q are correct. With f + 1 correct peers the postponement is Theorem 5's 6 s. The 66 s [stay](bugs/bug-finality-exceeds-a-second.md), with an expected failure |
| No payment deadline and no check of blames from a change's approval on (0c205da) | **Narrowed.** Both apply until the boundary is committed, except while an honest validator has not executed the approval. That exception has an expected failure. The simulator runs one epoch, so it still bounds no payment across the restart |
| A rejected round 0 was excused after any excuse that outlasted the view's start (f18c4a6) | **Narrowed** to wrong clocks, and to validators that were faulty or recovering during the view change. Seed 530008027 passes. Seed 910013844 [fails under the narrowed check](bugs/bug-round-zero-dated-in-the-past.md) |
| A failed election is excused for a term's second led view, for different last leaders, or with an untimely validator (8e520d7, f18c4a6, a2a2789) | **Confirmed.** It covers only the reason "no election". C6 prescribes the first blame, since Byzantine validators could otherwise chain the certificates of a split election. Theorem 6 assumes equal rankings, and an untimely validator can hold the lowest ticket. The progress check and the payments' bound still apply. Seeds 520056797 and 530015832 are these cases |
| Four bulk delays more for the progress check (35223c3) | **Confirmed.** A fetch and its retry take that long, the term is zero without a bulk delay, and no promise bounds bulk data |
| The progress check grows with the back-off (c8faba5) | **A defect, [fixed](bugs/bug-byzantine-leaders-keep-doubled-timeouts.md).** It now applies only after f + 8 terms |

## Tests

| Change | Verdict |
|---|---|
| `a_leader_that_delays_all_messages_is_replaced` was deleted, and the delay of proposals rose from 140 to 200 ms (4c3982e) | Both originals are back as expected failures, without the stage that their blames named. **The replacement tested nothing about lateness:** its leader was blamed for silence. It now asserts that, and `a_leader_whose_proposals_become_gradually_late_is_replaced_for_its_lateness` covers the deadlines |
| Three replacements may take L longer, and the election adds 50 ms to skipping a passive leader (4c3982e, ea2cea9) | Less strict, by exactly the documented L and one election. They are within Theorem 5, and are [the open cost of a Byzantine leader](bugs/bug-finality-exceeds-a-second.md) |
| The benchmark's P4 check excuses a leader with links over 80 ms (b5801a3) | **It hid a defect, [fixed](bugs/bug-near-byzantine-validators-replace-leaders.md):** no deadline followed the link to the leader. `distant_leaders.rs` is the strict form for steady links. The benchmark keeps the excuse, since it applies to a burst that the probes have not measured yet; so its check stays weak on noisy hosts |
| `alternating_long_stalls_fork_only_with_a_short_timeout_for_the_recovery` fell from 60 to 20 seeds (35223c3) | **Restored** to 60. The restaged scenario forks without the rule, which the test asserts |
| The complaint flood's slowdown went from 2 to 3 and back, and its run from 2.7 to 3.3 s (ea2cea9, 9c8aa1e) | **Confirmed.** The same CPU and a longer attack; its twin still shows a replacement without the rule |
| The search keeps a flood only for a gain of 10%, and counts a long run as several steps (15aa7f6, 5dfc77c, 5ec85f1) | **Confirmed** as a check: a run that breaks a promise outranks every delay, whatever its length. Its worst delay is a lower bound, and the tests of 64 validators run all floods directly |
| Two tests of `rules/monitoring.rs` were deleted (4c3982e) | **Confirmed.** `rules/election.rs` has both for the lottery: `a_peer_that_withholds_its_commit_votes_loses_but_not_one_whose_votes_descend` and `a_recovering_validator_does_not_vote_on_the_tickets_that_happen_to_reach_it` |

## Seeds that began to pass without a diagnosis

All three were reproduced at 6ce8c64, and run again there with a timeout of 200 s.

| Seed | There | Today |
|---|---|---|
| 4072238 | A lane stopped for good. After a restart, the owner's full control queue dropped the report of its own held batch, and the holders acknowledged nothing above it | The failure of seed 310000004, which is fixed and is a test |
| 4095840 | Slow, not stopped: 39 s. Under junk headers on links of 200 kB/s, an honest validator fetched an unordered lane at one batch in 8 s. Which limit held it was not isolated | `honest_lanes_settle_on_narrow_links_under_junk_headers_and_false_acknowledgements` runs 200 such scenarios, without the flood |
| 4017225 | 25 s, under a Byzantine leader that followed 200 forced view changes. That fits the back-off | Only own timeouts count, and [it stops at Δ](bugs/bug-byzantine-leaders-keep-doubled-timeouts.md) |

## Attacks that were only reasoned about

- **State requests** add 2 to 7 MB/s to a leader of 64. The complaints that accompany them [add 36 MB/s](bugs/bug-complaints-multiply-leader-traffic.md), which is open.
- **Saved-up complaints** are run by `complaint_flood_deposes_no_honest_leader` and `flooded_honest_leader_of_64_keeps_its_iterations_short_and_stays_in_office`. No leader is replaced, and no iteration exceeds Δ/5. The delay of a barrier itself was not measured.
