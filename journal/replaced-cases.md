# Reproductions that a fix outdated

Each bug of 0.4.0 and 0.5.0 that a model found by testing has a script that reproduces it on the released programs. The scripts are not in this repository.

## At 0.5.0

Eleven of the 107 scripts that reproduce the bugs of 0.4.0 cannot pass on a fixed version. [replaced-cases.patch](replaced-cases.patch) adapts them; some need the program of 0.4.0 in `VATRENA_0_4_0`.
The other 96 passed unchanged at 3d12c84, on a busy machine. Models that wrote neither the fix nor the replacement compared each with its original.

| Script | Why it changed | Verdict |
|---|---|---|
| `fork-in-ended-epoch` | Its growth is refused, so 0.4.0 makes it, and the network is then upgraded. A second network shows the refusal, since `change propose` needs upgraded nodes | As strict |
| `fork-across-change-leaves-no-evidence` | No fork happens unless `known-changes` is restored too | As strict |
| `fork-recovery-hangs` | The manual's steps changed | Stricter |
| `resume-after-disk-replacement` | Resuming needs a new key, and a suspended member reports its suspension | Stricter |
| `archive-shared-destination-truncates` | It detected the overlap by a shared temporary name | As strict |
| `retention-reused-txid-paid-twice`, `statement-lacks-reused-txid` | Their set-up pays a reused `TxId`, which only 0.4.0 does | As strict, after the control was made to require exit code 0 |
| `scoped-log-witness-count` | Its mock needs one connection per stream | As strict |
| `expired-reason-unverified` | Its lookup may find the cancellation | As strict |
| `own-lane-fills-disks` | It paid as the flood's own payer, whose member has used its disk share | Stricter in requiring the owner's suspension; weaker in not requiring that member to pay |
| `add-member-archive-halt` | Its set-up pays 205,000 UETRs, whose checks outlast its timeout, so the client of 0.4.0 pays them | As strict |

## At 0.6.0

The 107 scripts, with those replacements, and 24 for the bugs of 0.5.0 ran on a busy machine. Of these 131, 119 pass and 12 are replaced by tests.
[release-0.6.0.md](release-0.6.0.md) names the commits.

These scripts pass after an adaptation, which the model that ran them wrote and no other has compared with the original:

| Script | Adaptation |
|---|---|
| `forged-own-batch-stops-lane` | Its own TLS client speaks wire version 5 |
| `backfill-deadlock-stops-settlement` | The Python client signs its references, since transaction version 2 is refused |
| The other scripts on disks that pin a client to one validator | The Python client's private fields have moved. The originals passed too, but no longer pinned anything |
| `no-repair-during-backfill` | The same. It finds its batch by a reference, since the remittance is encrypted |
| `add-member-rebuilds-index` | The same. The original passed too, but its load threads had died |
| `expired-reason-unverified` | The cancellation that a lookup finds is a `Void` |
| `frozen-payer-added-id-rjct` | The resending with an added id is `ACSC`, no longer `PDNG` |
| `reused-id-unsigned-absence` | An id can no longer be reused while a lookup finds it. The script now resends within the window, which must not hide the first payment |

These no longer reach their fault:

| Script | Why | Test of its invariant |
|---|---|---|
| Four of the recovery | `member confirm-log` is gone | [The recovery's entry](recovery-by-decision.md) lists them |
| `fork-recovery-hangs` | The same | `fork_after_a_change_has_valid_evidence_and_the_minority_chain_continues` |
| `archive-fails-on-full-disk` | `vatrena archive` is gone | `validator_whose_volume_filled_during_an_outage_evicts_at_its_next_start` |
| `archive-shared-destination-truncates` | The same | `a_store_that_corrupts_uploads_causes_no_eviction`, `restore_refuses_the_store_of_another_validator` |
| `index-rebuild-drops-archive` | The same | `rebuild_of_an_index_waits_for_the_archive`, `files_that_are_restored_after_a_rebuild_are_indexed_without_a_restart` |
| `add-member-archive-halt` | The same | `added_lanes_need_no_rebuild` |
| `archive-supplementary-groups` | The same | None: no command writes to an archive, and a node writes its store as its own user |
| `results-directory-empty` | Its preloaded library no longer sees the node's `mkdir` | `results_that_every_node_has_lost_are_certified_again_by_new_keys`, `each_part_of_the_log_is_fetched_again_before_and_after_a_change` |
| `execution-stops-for-index-rebuild` | In 40,000 new ids, no search met the damaged pages; the reason was not investigated | `execution_uses_certified_outcomes_after_its_own_search_has_found_damage` |

## Before 0.7.0

[replaced-cases-of-0.6.0.patch](replaced-cases-of-0.6.0.patch) adapts the set-up of six scripts for the bugs of 0.6.0. A model that had not written it read the first four, and found that no assertion changes.

| Script | Adaptation |
|---|---|
| `audit-disagrees-on-legacy-uuid` | The genesis file that it converts has version 6 |
| `recovery-uses-disk-or-store` | It runs `store confirm-disk`, since a start waits for the store |
| `follower-log-with-a-store-cannot-be-recovered` | It also copies the store, as the manual says |
| `payload-expansion-blocks-inbox` | The Python client's limit and padding are off, as in another bank's program |

## At 0.7.0

The other two changes in that patch also affect only the set-up. No second model has read them, but each script was run once on 0.6.0, where it shows its bug, and once on 71bf68fb, where it passes.

| Script | Adaptation |
|---|---|
| `replaying-witness-signs-empty-feed` | It deletes the increments and `verified-blocks`, since either shortens the replay during which the liar must ask. The liar was built from 47b4a6b6 in both runs |
| `evicted-feed-runs-block-followers` | The disk budget is 16 GiB instead of 256 MiB until the eviction. A node writes a run whenever its log has grown by a 16th of its usable space, and merges 16 runs into one. The script needs ten separate ones, and now gets 11 |

[replaced-cases-at-0.7.0.patch](replaced-cases-at-0.7.0.patch) adapts one of the 121 remaining scripts for the bugs of 0.4.0 and 0.5.0. No second model has read it.

| Script | Adaptation |
|---|---|
| `retention-sequence-file-never-finishes` | It took exit code 4 for a timeout. The file's old row, which has another business date, is withheld as in 0.6.0, but that now exits with 4 instead of 3. The script accepts 4 only if that row is withheld, none is unknown, and the balance shows the new row paid once |
