# Known failures of other systems

Each row is a failure that a deployed ledger or a published protocol had, and its test here.

| Seen in | Cause | Test |
|---|---|---|
| Sync HotStuff | Attacker-timed certificates | `simulator: certificates_at_timer_edges_cause_no_fork`, `simulator: thirty_one_byzantine_validators_of_64_cause_no_fork` |
| Tendermint | Votes share a stream with bulk data | `scripts/shared-queue.sh`; workload `large-blocks`; `runtime: breaches_are_counted_in_total_and_by_second` |
| Sei | Unbounded resending at top priority | `simulator: a_validator_behind_a_slow_link_is_sent_each_batch_at_most_three_times_on_average`, `lanes: a_validator_that_requests_without_pause_gets_only_spare_capacity` |
| CometBFT | Part index not tied to its proof's index | `types: a_path_proves_one_index_and_one_leaf_count`, `simulator: everyone_obtains_withheld_and_varied_bodies`. Relays forward whole batches, which are named by digest |
| commonware | Missed wake-up; order dependence | `lanes: assembles_in_every_order_of_arrival`, `lanes: everyone_obtains_a_body_that_only_two_honest_validators_hold`, `consensus: a_commit_certificate_finalizes_the_ancestors_in_order_whenever_the_headers_arrive` |
| Besu QBFT | Uncapped back-off; rounds drift apart | `simulator: commits_resume_within_seconds_after_ten_minutes_without_a_quorum` |
| Tendermint | Torn log write; log and signer disagree | `storage: write_torn_at_any_offset_of_the_preallocated_file_leaves_a_prefix`, `simulator: power_loss_of_all_loses_no_committed_block` |
| Sui | Forgotten promises | `simulator: a_validator_on_an_old_or_empty_disk_never_contradicts_itself`; workload `local-recovery` |
| Radix | Reads from a lagging index; reply before fsync | `consensus: a_total_power_loss_at_any_moment_loses_no_finalized_block`, `client: reads_never_go_below_the_high_water_mark_with_a_faulty_minority` |
| Narwhal | Two cursors saved separately | `execution: restart_resumes_at_the_snapshot_and_needs_no_peer`, `execution: lost_or_corrupt_derived_files_are_rebuilt`; workload `local-crash`, whose checker replays the log independently |
| Solana | Failed write leaves the store inconsistent | `cli: full_disk_stops_the_validator_until_it_restarts_with_space` |
| Constantinople | Queues limited by count | Workload `catch-up`; `runtime: refuses_and_counts_items_beyond_the_byte_capacity_until_one_is_popped` |
| CometBFT | Unproven height trusted | `replica: thirty_one_byzantine_peers_at_most_triple_the_catch_up_time`, `lanes: catches_up_from_an_empty_disk_among_byzantine_and_silent_sources` |
| CometBFT | Leader-choice state accepted unchecked | `storage: refuses_a_snapshot_with_any_byte_changed`. A view's leader follows from its number and the genesis file alone |
| Sui | Fast retries; no serving budget | Workload `restart-storm`; `replica: requests_of_every_channel_share_one_serving_budget` |
| CometBFT | Declared length differs from content | Fuzz targets `consensus_messages` and `lane_messages`; `consensus: corrupted_messages_never_panic_a_voter_or_a_leader` |
| quinn | Unbounded reassembly overhead | `network: invalid_chunk_sequences_are_rejected`; fuzz target `mesh_streams`. A peer has one partial frame per priority |
| Tendermint v0.33.6 | Partial certificate checks | `types: refuses_short_long_repeated_junk_wrong_type_and_wrong_network_certificates`; Python `test_proofs` |
| ed25519-dalek | Batch and single rules differ | `types: small_order_and_non_canonical_cases_follow_zip_215`; Python `test_signature_edge_cases` |
| BNB bridge | A proof field was left out of the hash | `types: every_changed_added_or_removed_byte_invalidates_a_receipt`, `types: an_inner_node_does_not_pass_as_a_leaf`; fuzz target `proofs` |
| CometBFT | Time derived from data checked under different rules | `simulator: timestamps_stay_bounded_and_payments_resume_when_clocks_are_stepped`, `consensus: a_vote_waits_for_a_barrier_after_its_deadline` |
| Tendermint | Duplicates filtered only by a cache | `node: one_payment_sent_to_every_validator_before_and_after_a_restart_is_debited_once` (3 validators), `ledger: each_sequence_settles_exactly_once_in_any_order` |
| Aptos | An optimization made a rare path non-deterministic | `ledger: restarts_and_incremental_hashing_change_no_result`, `execution: contradicting_certificate_stops_the_node`. No test varies the core count |
| Cosmos SDK | Unknown outcome reported as an error | `client: reports_unknown_at_the_deadline_and_resumes_after_it`, `client: recovers_a_settlement_after_the_ingress_validator_dies` |
| TigerBeetle | No deadline; no routing round a dead node | `client: settles_with_a_faulty_minority_of_each_kind`, `client: censors_are_avoided_within_seconds`; workload `local-64-crash` |
| Tendermint | Push queues tied to the commit path | `node: log_holds_every_payment_while_other_readers_stall` (20 stalled readers) |
