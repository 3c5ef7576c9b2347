# Promises that the manual dropped, and its contradictions

A model that wrote none of the code compared the manual of 0.6.0 with earlier ones and with itself. A shorter manual had lost promises that stay binding (W), and some pages disagreed (X).
Each now has its sentence in the named page, and a test unless its row says otherwise. The product broke one: the limits of a file in W10. The other tests existed, except the PIN's.

## Dropped

| | Promise | Page | Test |
|---|---|---|---|
| W5 | A cursor lasts until a recovery abandons its block, and is then refused, also by the libraries. No cursor into an abandoned block can stay valid | feeds | `a_feed_refuses_a_cursor_above_the_agreed_block_of_a_later_recovery`, `test_client_continues_only_with_the_decision` |
| W6 | A call that ends as not sent reached no validator | api, cli, Python | `reports_not_sent_while_no_validator_is_reachable_and_resumes_after_it`, `test_payment_is_not_sent_while_no_validator_is_reachable` |
| W6 | Clients of the previous release work until the activation, and then name the version that they lack. Those of 0.5.0 still read no balance; that is not restored | upgrades | CI has no old program; in one run, a client of 0.6.0 paid and read at a node of this release. `outdated_release_decodes_all_changes_and_names_the_version_that_it_lacks` |
| W7 | `verify` exits with 1 for an invalid receipt | cli | `client_with_the_decision_refuses_an_abandoned_receipt_also_from_a_node_that_still_serves_it` |
| W7 | `lookup` exits with 4 for an unused key | cli | `an_account_is_opened_funded_frozen_and_listed` |
| W7 | `pay` exits with 1 if it is `not_sent` | cli | `timeout_does_not_confirm_the_payers_member` |
| W7 | `status` exits with 1, and `/ready` answers 503, unless the node serves | monitoring | `outage_names_the_stopped_validators_and_no_other` |
| W7 | A node with evidence of a fork refuses to start | monitoring | `validator_halts_when_a_majority_with_lost_disks_finalizes_another_chain` |
| W8 | A proof reveals no other account's data | api | `a_scoped_reader_sees_its_own_member_and_learns_nothing_of_others`, `every_customer_of_a_new_network_has_a_salt` |
| W8 | A wrong signature reveals only `wrong_key` | api | `a_submitter_learns_only_the_outcomes_of_what_it_submits`, `denials_of_used_and_unused_sequences_wait_for_the_same_deadline` |
| W8 | A revocation ends open streams | api | `a_revocation_ends_open_streams_on_every_node_and_survives_a_lost_disk` |
| W8 | A refused PIN is not tried again. No option or variable takes a PIN, by a reading of the code | keys | `key_signs_again_after_its_login_its_session_or_its_module_has_ended` |
| W9 | No refusal follows a commit | api | `payment_that_is_refused_at_a_suspension_is_not_ordered_after_the_resumption` |
| W9 | Reads never starve payments | api | `payments_and_other_readers_proceed_during_a_flood_of_reads`, `log_readers_stay_within_the_link_rate_and_starve_nobody` |
| W9 | Overdrafts block no funded payment | api | `refused_overdrafts_end_with_their_cause_and_hold_back_no_funded_payment` |
| W9 | `OUT_OF_RANGE` and `RESOURCE_EXHAUSTED` | api | `bad_input_is_refused_by_name_and_spares_the_rest_of_the_stream`, `nine_connections_cannot_keep_all_log_streams` |
| W10 | CSV output escapes formulas | feeds | `escapes_formulas_wherever_a_cell_may_start` |
| W10 | The largest file needs under 2 GiB. It [was refused](bugs/bug-largest-csv-refused.md). The peak is measured there, since a run takes too long for CI | payment-files | `memory_limit_admits_a_csv_file_of_the_largest_size_and_row_count` |
| W10 | `Redeem` never draws on credit | ledger | `issuer_controls_only_its_own_currency` |
| W10 | Keys of small order are rejected | ledger | `member_administers_only_its_own_customers`, `key_is_rotated_by_its_owner_or_its_member`, `refuses_a_small_order_key` |
| W10 | SIGHUP is ignored, and the operator port keeps 64 connections | monitoring, configuration | `node_survives_sighup_and_idle_operator_connections` |
| W10 | A killed devnet ends its validators | cli | `validators_do_not_outlive_a_killed_devnet` |

## Contradictions

Where the product does less than a promise, the promise keeps its force and the known issues state the breach.

| | Contradiction | Resolution | Test |
|---|---|---|---|
| X1 | P11 and P13 are unconditional, but runs miss them | The promises stay, and their page names those that known issues break | `finality_takes_under_a_second_with_two_silent_leaders_in_a_row` (expected failure); workloads `main-crash` and `main-byzantine` |
| X2 | What counts toward f | The list of promises now has the wider set of the protocol. Monitoring counts lag too, which errs toward refusing a stop | `five_validators_with_two_byzantine_never_fork`, `payments_settle_after_the_allowed_stops_beside_a_lagging_validator` |
| X3 | P12 says "never" | As X1 | `byzantine_owners_at_most_double_the_control_traffic_of_a_leader_of_64` |
| X4 | P4 fails at a change, and P5 on slow links | Both stay, with their known issues | `execution_that_lags_at_a_change_replaces_no_leader`, `suspended_validator_catches_up_within_the_recovery_timeout_on_narrow_links` |
| X5 | Monotonic reads need a file that may be lost | A current read needs no stored mark, since a quorum confirms the head. The pages now say which reads do | `new_client_accepts_no_absence_from_before_the_newest_block`, `reads_never_go_below_the_high_water_mark_with_a_faulty_minority` |
| X6 | P6 omits replaced ids, redemptions and replaced keys | P6 states them. Removing those powers would strand a customer who loses a key | `money_moves_once_and_only_as_settled_transactions_say`, `key_is_rotated_by_its_owner_or_its_member` |
| X7 | "The genesis file alone", but retired keys can forge | No offline verifier can tell. The pages name the assumption, and commands refuse a change that exposes an epoch | `three_grow_to_five_only_with_two_new_keys` |
| X8 | Facts beyond a scope; P14's omissions | P10 stays, with its known issue. P14 names stolen keys and protocol version 1 | `a_scoped_reader_sees_its_own_member_and_learns_nothing_of_others`, `a_third_member_neither_stores_nor_reads_a_customers_data` |
| X9 | `--deadline` states real time, but blocks lag | The page says that the block's date counts. Subtracting the lag in the client would make every deadline below it expire, and finality would still follow the date | `the_outcome_is_final_after_the_deadline` |
| X10 | A recovery used the disk or the store | It uses both. One case remains a known issue | `recovery_keeps_every_block_that_a_disk_or_a_store_has` |
| X11 | The first horizon is after tomorrow | The ledger and the clients accept the horizon itself, which the pages on the ledger and on ids now say | `recall_that_is_dated_before_the_first_horizon_is_sent_once`, `a_recall_on_the_day_of_the_activation_is_dated_on_the_first_horizon` |
| X12 | Withheld exits with 3 or 4; outcomes without a receipt | It is 4 everywhere. The pages on the API and on feeds name those outcomes | `every_command_names_a_withheld_payment_and_writes_no_receipt_of_another`, `only_an_authorized_unexpired_transaction_consumes_its_sequence` |
| X13 | No `DbtrAcct` on the ledger | It refuses the file, which uses no id, and the page lists that | `a_transaction_of_another_bank_is_never_reported_as_rejected` |
| X14 | A "fixed disk", but sequences and ids grow | The page promises it only for the log. Forgetting a sequence would [leave its status unknown](bugs/bug-forgotten-sequence-never-final.md) | `ids_that_will_fill_the_volume_of_the_index_are_reported_with_the_remedy` |

## Two recorded failures

| Failure | Result |
|---|---|
| A gateway had not recovered 8 s after its token returned | Not reproduced. With SoftHSM's directory removed and restored, `/ready` answered 200 after 287, 118 and 223 ms. The reset of a failing module, ab699211, landed during the test that saw it, and is the probable fix |
| A benchmark run read no final balance | Not reproduced in 40 runs of its workload at a load average above 200, each of which compared all 100 balances. The cause remains unknown |

## Independent check of the exceptions

A model that wrote none of them compared the exceptions in [the promises](../docs/promises.md) with the manual of 0.6.0, and ran nothing.

| Exception | Verdict |
|---|---|
| P6: "while it keeps an id" | A true limit, which the page on ids already had. But it omitted sequences, which last forever, and the linked list also has gaps for payments of earlier releases that do keep an id. P6 now names the sequence, and the known issues name those gaps |
| P6: replaced keys and redemptions | True limits: both are documented powers of a member and an issuer |
| P14: a thief's keys, and protocol version 1 | True limits: no cipher excludes a holder of its key, and stored clear text stays in the log |
| A late or closed link, a wrong clock and a lost disk count toward f | The protocol's model already said so, and safety needs it. But it could excuse a late link that the product's own traffic causes, which P12 forbids. The page now says that this is a breach of P12 |
| `--deadline` counts by the block's date (X9) | **Weaker than the sentence of 0.6.0,** and not forced: a client could subtract the lag, at the cost that the table states. It is now a known issue |
