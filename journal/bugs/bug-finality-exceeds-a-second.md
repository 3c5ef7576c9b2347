# Finality can take over a second while a minority lies

**Found by** the benchmark and the simulator. **Open.** The tests are expected failures in `crates/consensus/tests/cluster/known_issues.rs`, in virtual time.
The defects among these delays are fixed: [doubled timeouts](bug-byzantine-leaders-keep-doubled-timeouts.md), [replaced leaders](bug-near-byzantine-validators-replace-leaders.md),
[lagging complaints](bug-complaints-fall-behind-a-lane.md) and [stale sync times](bug-simulator-seeds-miss-time-bounds.md).

| Delay | Why it stays | Test |
|---|---|---|
| Each Byzantine leader in a row costs 0.7 s or more; two took 1.4 s | A correct leader may need 2Δ for a commit, and safety needs 2Δ for the view change. Nothing identifies a Byzantine candidate beforehand | `finality_takes_under_a_second_with_two_silent_leaders_in_a_row` |
| A leader stays while it delays every block by less than the deadlines | Under a correct leader, withheld votes cause the same delay. Deadlines per stage caught these two leaders, but let another add up the stages' allowances: [2.2 s against 0.6 s](../leader-bounds.md) | `a_leader_that_delays_all_messages_is_replaced`, `a_leader_that_delays_only_proposals_is_replaced` |
| 6 or 66 s after a long stall, if peers hang up | They may be correct ones that have committed a block and then stalled. [A shorter wait forks](../protocol-review-5.md#the-wait-after-a-long-stall) | `finality_takes_under_a_second_after_a_stall_at_whose_end_f_peers_hang_up` |
| Over 5 s at a change, while one validator is down or lags. With one of seven on slow links, payments waited 6.0 s at 500 a second | Every validator runs start-up, so none can give a current answer, and all wait `startup_timeout_ms`. [Keeping the connections open](../epochs.md) was not built | `first_block_of_an_epoch_takes_under_a_second_while_one_validator_is_down`, which runs only the start-up |

Three have no deterministic test. With exactly q validators up, [every hop waits for the slowest](../bare-quorum.md); the simulator's noisy hosts stay below a second at n = 32.
The rest of the pause at a change is the restart of the node's machines and their replay, which neither harness runs.
`tight-links` has [exceeded its longest wait](../earlier-figures.md#the-figures-in-the-manual-of-050) of 1.5 s under `false_ack`, `free_ride`, `silent` and `withhold_body`. The simulator has no `free_ride`; under the others, 16 validators stayed below 1.1 s in three seeds each.

**Deleted or renamed since.** `first_block_of_an_epoch_takes_under_a_second_while_one_validator_is_down`, in f6406047.
