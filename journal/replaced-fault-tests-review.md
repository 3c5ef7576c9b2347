# Review of replaced fault tests and of freshness

A model that wrote none of these changes compared them with 047f9a2. It read the code, and ran none of the tests below.

| Change | Verdict |
|---|---|
| `restart_with_fast_clocks_does_not_date_the_log_ahead` | **Less strict.** This expected failure required an offset below 1 s. Its replacement requires 300 s, within 1 s. The [argument](freshness-lease.md) that no fix exists holds, but the result is a weaker promise |
| `lower_bound_on_the_skew_does_not_extend_the_age_limit_of_reads` | **Less strict.** It required a refusal at an age of 12 s. The remaining test of a detached follower allows 40 s, so a partial extension of the lease passes |
| `node_with_a_fast_clock_counts_under_a_lower_bound_on_the_skew` | One wait is inverted, as the lease requires. The rest is unchanged |
| `follower_is_current_while_a_proof_exceeds_the_request_timeout` | As strict. The remaining test has a longer delay, also relative to Δ |
| `head_is_not_signed_while_the_finality_of_a_later_block_is_in_flight` | As strict. Its replacement covers all of Δ and a stall, in the consensus machine |
| The two former expected failures in `change_guards/timing.rs` | Only `should_panic` was removed |
| `random_faults.rs` in d7edb70d and 57ec7e9d | As strict. Assertions and coverage thresholds are unchanged, and two seeds are added. But the workload of 50 of 400 seeds was replaced, to end at a boundary. Additional seeds would have kept those cases |
| `random_faults.rs` in 84a694cd | **Less strict,** and justified. The readable batches after a recovery may be a superset of those before it, which still shows that none is deleted |
| 4a5064b7: lost logs, derived files and indexes, also during a backfill | **Less strict in lookups.** The process tests had the damaged node prove every payment, and those of `lost_paths.rs` also looked up an old reference. The simulator compares the whole log, but looks up at most 16 claims of one account per node. The checks of `lost-disk`, `IncompleteLog` and the audit remain |
| 4a5064b7: crashes at a boundary, and a restored quorum | As strict, with more crash points and a history check. The validator that loses its disk now crosses one change instead of five |

**Lookups without a head proof.** In the command line, no stale absence yields "absent", "rejected", "expired" or a second payment.
`pay-file` obtains a head proof before its lookups. `is_sequence_retired` obtains a current height no earlier than its evidence that the sequence is unusable.
`pay` looks up a payment only before the horizon, where an absence yields "withheld: it may have been paid".
But the public `Sender::look_up_payment` neither obtains a head proof nor documents that it needs one. A program that calls it directly can get `None` for a payment that has just settled. The ledger still refuses the used id.

**The safety argument of [freshness](../docs/freshness.md)** agrees with the witness, the rounds, the lease and the read index. A root is signed only with a read index that was requested after its arrival,
a round counts distinct verified signers at finalized heights, and a lease counts from the creation of the nonce. The client's verification and the node's use of the lease were not reviewed.

## Restored strictness

Another model, which also wrote none of those changes, then changed these tests and ran them.

| Test | Now |
|---|---|
| `restart_with_fast_clocks_does_not_date_the_log_ahead` | It is an expected failure again, beside its replacement. The argument that no fix exists assumes that the hosts reboot. After a restart of only the process, the boot id and the boot-time clock still give the real downtime |
| `detached_follower_with_a_slow_clock_refuses_reads_under_a_lower_bound_on_the_skew` | It requires the refusal after the revocation delay of 7 s, instead of 40 s. A first attempt required it after exactly the lease of 6 s, and failed: the status report is refreshed only every 250 ms |
| `random_faults.rs`, seeds | All 400 earlier cases run again, and the 50 that end at a boundary run in addition |
| `random_faults.rs`, batches | The readable batches must again be equal before and after a recovery. That holds in every case |
| Lookups in the node simulator | Each honest node must serve the feed of every account, and look up every settled payment |
| `missed-change` | In four further seeds, the validator that loses its disk crosses five changes |

**72b52fbd is as strict,** by reading. The lying node now replays its last correct absence instead of its first answer. The client's lookup must still fail at every attempt, and name the signature.
The old name promised one call, but that test never counted the calls.
