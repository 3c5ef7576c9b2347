# The lanes' weakened tests

An audit of the history listed tests that had been relaxed. A model that wrote none of those changes ran their strict forms. All figures are from virtual time, and deterministic.
The tests are in `crates/lanes/tests`, and `traffic.rs` in `crates/simulator/tests`.

| Test, and how it was relaxed | Strict form today | Verdict |
|---|---|---|
| `false_reports_of_progress_do_not_let_…`: ended after 10 s | The backlog stops growing | [Fixed](bugs/bug-withheld-bodies-stall-settlement.md) |
| `false_reports_of_lag_do_not_slow_a_hot_lane`: p99 from 2 s, for the maximum from 1 s | 111 ms against 120 | Restored |
| `byzantine_validators_cost_little_more_than_crashed_ones`: twice a crash's p99 for two seeds | 182 and 164 ms against 345. Of seeds 0 to 7, seed 4 has 471 | Restored. The defect stays: `withholding_costs_little_more_than_a_crash_in_every_seed` |
| `load_beyond_the_links_…`: the mean goodput, for that of each second | Each second has 81% or more | Restored, beside the mean. Seeds 1 to 7 have means of 83 to 87%, but six have a second of 73 to 78%, since full batches commit in bursts |
| `withheld_empty_batches_do_not_close_…`: Byzantine validators too distant to relay | 230 ms against 150; the throughput holds | The defect stays: `near_validators_that_withhold_and_do_not_relay_do_not_delay_a_hot_lane` |
| `withheld_batches_arrive_…`: 440 ms, for 80 | 120 ms | Tightened to 160. The defect stays: `withheld_batches_arrive_about_when_they_are_finalized` |
| `a_validator_that_requests_without_pause_…`: 40 to 50% of an idle uplink, for 10 to 20% | Over 40% | The defect stays: `…_gets_a_small_share_of_the_uplink` |
| `budget.rs`: spare answers to feigning validators left out | 1.78 L against 1.75 | The defect stays: `validators_that_request_everything_do_not_fill_the_uplinks` |
| `copies_relayed_to_byzantine_validators_do_not_stall_a_hot_lane`: bounds fitted to the defect | 660 ms and 1.69 L, against the 400 ms and 1.6 L of other attacks on a hot lane | The defect stays: `copies_relayed_to_byzantine_validators_stay_within_the_budget` |
| `all_owners_together_get_a_bounded_share_of_a_relay`: the link paced to 85% | | As strict. The bounds are unchanged, and a node always gives the lanes its paced rate, which is at most 85%. Two thirds of that is 57% of the link, under the former cap of 60%. The test never checked equal shares |

Each test named after "The defect stays" is expected to fail.

## Why those defects stay

- **Copies for Byzantine targets.** A relay cannot see that other relays got the same targets. Binding the routes to the digest, or comparing them among relays, changes the wire protocol. Neither was built.
- **Requests for everything** look like those of a validator that catches up from one source, or that starves behind withheld bodies. A lower cap would break the bounds of both.
- **Relays that do not forward** are known only by their failures, and **a withheld batch** only from the block that orders it. Each costs a round trip or two, and neither grows with time.
