# The checks of release 0.7.0

Unless a section says otherwise, these ran on one shared machine with 32 cores, at a load average of 150 to 650. Each section names its commit, since the code was still changing.

## Simulators and model checker

The campaigns ran for about 15 minutes at the lowest priority on 8 cores, at a load average of 180 to 1,000, so they are far smaller than those of 0.6.0. No run forked or lost a payment.

### Protocol simulator

| Code | First seed | Seeds | Failures |
|---|---|---|---|
| 90fb538c | 1,800,000,000 | 10,000 | None |
| 90fb538c, with `--change` | 1,810,000,000 | 10,500 | None |

[An earlier search](bugs/bug-stalled-peer-counted-as-fault-forks-chain.md) of 33,000 seeds had three failures, which all occurred at f5f5088e too. Each is a bug of the product, and the checker is unchanged.

| Seed | Cause | State |
|---|---|---|
| 1711017521 | [A clock step inherited the duration of a corrected one](bugs/bug-clock-step-inherits-duration.md) | Fixed in 7f2bdbd6 |
| 1710007692 | [The parent of round 0 was fetched twice in a row](bugs/bug-round-zero-waits-for-parent-twice.md) | Fixed in 00c3d2f8 |
| 1711001638 | [A past queue delays the fetch of a withheld batch](bugs/bug-past-queue-delays-fetch.md) | Open |

Every test binary of the simulator passed with the sources that it has at 90fb538c, including `ended_epochs` and `model`.

### Node simulator

| Code | Random seeds | Failures |
|---|---|---|
| 0e9cf5ec with the two fixes above | 48 from 1,820,000,000 | One, from [the injection of a fault](bugs/bug-simulator-damages-wal-on-full-disk.md) |
| 90fb538c with the fix of that injection | 48 from 1,820,000,048 | None |

The scripts ran only with CI's fixed seeds, on the first of these builds, and passed.

### Model checker

The model has not changed since 5f22b8b1, where all 14 searches of [its README](../crates/simulator/README.md#model-checker) ran. Nine ran again at f5f5088e, and found no fork.

| n | Rounds, and millions of states |
|---|---|
| 3 | 2,2: 2.3; 1,1,1: 0.2; 1,0,1,1: 0.3; 3: 4.2 |
| 4 | 1,1: 0.7; 2: 2.1 |
| 5 | 1,0,1: 2.6; 0,1,1: 0.7; 1,1,1 without early echoes: 2.2 |

Three were stopped after five minutes, twice each: five validators with rounds 1,2, and without early echoes five with 2,1 and nine with 1,1. Those of six and seven validators were not started.

### Rule S4 after 00c350f1

This comes from a model's reading of the code.

- **The model checker does not cover S4,** before or after that change. It has no connections, so every message arrives and no validator recovers.
- **The protocol simulator runs the real rule,** and its safety checks do not depend on it. Its stalls are within the fault model: those less than S apart count as one, of at most B.
- **Its bound on a recovery is stricter than S4.** `review_recoveries` counts from the recovery's start. It omits the own short stalls, the restart of B+S after each, and the wait for a peer whose queue overflowed.
  That can cause a false report of missing progress, but hides none. No seed has shown it, so it is unchanged.

## Upgrades

`scripts/upgrade-check.py` passed at its first run for each of the six releases, with a release build of 71bf68fb. The old programs were built from their releases' commits.

| From | Upgrade | Reruns after the activation |
|---|---|---|
| 0.6.0 | Three validators and a follower roll under load, one with a store. They go back after SIGTERM, and again after SIGKILL | All five are reported as settled, as they are at each earlier step |
| 0.3.0, 0.4.0, 0.5.0 | One stop of all nodes | All five are reported as settled |
| 0.2.0 | The same | Three are settled, and two are refused, as at 0.6.0 |
| 0.1.0 | The same | The payment with a sequence is settled, and both files are refused |

No rerun moved money. All six passed again at 2df14219. The script has no gateway and no open reservation, and does not measure how long a payment waits.

So a model that wrote none of the code rolled a network of the real 0.6.0 with 4 validators, 2 followers, 6 gateways, stores and open reservations. It upgraded it, went back, upgraded it again and activated version 3, under 1,500 gateway payments a second.

| Build | Load average | Payments | Lost or repeated | Longest wait, ms |
|---|---|---|---|---|
| 95f55fb4 | 4 | 111,878 | 0 | 503 |
| fa73c88d | 150 | 123,121 | 0 | 719 |

At load averages of 400 to 1,100, four runs exceeded their time limit. A fifth lost and repeated nothing, but payments waited up to 33 s, and up to 5.9 s before the first restart.

## Fixtures

The fixtures of 0.7.0 were written at 71bf68fb, and take 3.4 MB. Compared with that of 0.6.0, the network with a history has four new kinds of files: `wal/watermark`, `verified-blocks`, and a store's `owner` and `changes/`.
An increment of a snapshot takes 500,000 transactions, so no fixture has one. It is derived data.

The fixtures of 0.6.0 have the manifest, the log with its indexes and checkpoints, snapshots, the write-ahead log, changes, a gap, and stores with evicted segments and backups.
They have no follower, no evidence, no recovery, no evicted run of the feed index and no `admin-keys`. The upgrade check has a follower.
For the others, the Borsh definitions of eight crates, among them `storage`, `node` and `recovery`, were compared between e90ddbd6 and 71bf68fb. Only the report of a recovery differs, and it has a new version.

## Reproductions of earlier bugs

All ran on a release build of 71bf68fb, and none found a bug again. [replaced-cases.md](replaced-cases.md#at-070) has the adaptations.

| Scripts | First run | The others |
|---|---|---|
| 121 for the bugs of 0.4.0 and 0.5.0 | 120 passed | One took a documented change of an exit code for its bug, and passes as adapted |
| The controls of the 114 for the bugs of 0.6.0 | 111 passed | Three failed under the machine's load, see below |
| Two for the bugs of 0.6.0 whose set-up had failed | Both pass as adapted | Both still show their bug on 0.6.0 |

No log of the 121 has an uncaught exception, which at 0.6.0 had let some pass without load.

| Control | First run | Later runs |
|---|---|---|
| `clients-return-to-slow-validator` | The slow validator accepted 849 payments a second, and then 5,678 | With priority on 16 cores, 2 of 2 passed, with at most 46. So did one of 0.6.0 |
| `slow-execution-stops-payments` | The worst 10 s ordered 628 of 10,000 payments a second | With priority on 16 cores, one passed, with 9,931 |
| `automatic-rejections-exhaust-quota` | Its set-up sent only 182,000 reservations in 120 s | One passed, with 222,000, at a load average of about 250 |

### After the last fixes

All 121 scripts for 0.4.0 and 0.5.0 passed at 2df14219. Of the 114 for 0.6.0, 111 passed at 10d5b7f1, five at a time at a load average of 40 to 150. The other three each passed twice at 95f55fb4, alone on the machine.

| Script | Beside the others | Alone |
|---|---|---|
| `clients-return-to-slow-validator` | The slow validator accepted 931 payments a second, and then 2,086 | 149 and then 991; 0 and then 1,803 |
| `byzantine-requests-starve-catch-up` | A lag of 13 s, against a limit of 12 | 3 s; 4 s |
| `replaying-witness-signs-empty-feed` | Its set-up failed, since the replay had ended | Passed |

## Flaky tests

One pass over 48 test binaries and the Python client's tests ran on 8 cores of a machine with a load average of 240 to 950. In its later part, a preloaded library delayed one sync in 400 by up to 3.5 s, and a third of the state transfers by 4 s.
It omitted `change_guards`, the node's `recovery` and the ignored tests. The last three rows are its failures.

| Test | Cause | Change |
|---|---|---|
| `a_node_that_replays_refuses_until_its_answers_are_current`, `a_revocation_ends_open_streams_on_every_node_and_survives_a_lost_disk` | [They kept a connection to the listener of a state transfer](bugs/bug-tests-connect-to-offer-listener.md) | They connect after the transfer |
| `start_of_an_epoch_counts_only_the_validator_that_is_down` | [The status combined an old report of the links with a new height](bugs/bug-fork-alarm-after-first-block-of-epoch.md) | The node is fixed |
| `instant_payments_are_answered_or_time_out_while_a_validator_restarts` | Still unknown. It passed | None |
| `a_read_is_one_record_each_way_and_repeats_no_signatures` | It connected before its node had opened the API, which a quorum's settlement does not show | The cluster's start waits for every API |
| `payments_and_other_readers_proceed_during_a_flood_of_reads` | One handshake took over 5 s during the flood. Whether the test's process or the node was late is unknown | None |
| `fork_outside_the_fault_model_is_reported` | The attack completed no certificate for its rival chain, so there was no fork. Why is unknown: a pause of 450 ms of each validator did not reproduce it | Only such a run is repeated, at most twice |

Three tests that had become weaker are strict again. The disk budget is watched for 45 s. A page of an evicted feed must be read within 3 s, in any of the attempts. The owner of a full lane restarts, which fails without the holders' reports.

`payment_that_waits_at_any_stage_makes_the_node_unready` failed in one of three runs of CI. It expected `payments_not_settled` to name nobody. But since e031fe73 that finding names the three lagging validators once they have reported their lag, so the test passed only by seeing it earlier. It now requires those three names.

One run of CI at a load average of up to 1,000 failed in `ids_that_will_fill_the_volume_of_the_index_are_reported_with_the_remedy`. Its only validator stalled for 0.2 to 0.9 s at a time, and settled 1,058 of 3,000 payments within the client's 30 s. The test is unchanged.

## Not done

`cargo deny check advisories` did not run, since the machine cannot reach the database of advisories.

## Independent tests

Three models that wrote none of the code tested 4ecfd56c, and reported ten finds. Further ones tested each fix, and found gaps or regressions in many. [The bug records](bugs/README.md) name each finder.
Only their authors' tests and the finders' scripts have checked 95f55fb4, the last change of the code.

## The last independent check

A model that wrote none of the code ran unchanged programs as separate processes on one overloaded host. **It found no lost data, fork, double payment or false status.** Most runs used `e91bb905`. `10d5b7f1` adds two fixes (`2df14219`, `42b1c273`), and got shorter runs.

| Campaign | `e91bb905` | `10d5b7f1` |
|---|---|---|
| History of the CLI, files, Python, gateways and followers, with 4 to 7 validators and up to 2 Byzantine ones | 6 runs, 274 faults, over 45 committee or parameter changes, 108,578 transactions, 208,013 recorded events | 1 run, 35 faults, 5 changes, 20,085 transactions, 38,125 events |
| `promise_check campaign` | 6 scenarios, 84 faults, 123,908 transactions | 1 scenario, 17 faults, 18,501 transactions |
| Hubs, files and statements under faults and changes | 5,038 hub transactions, 44,400 file rows | 3,250 and 33,000 |
| `payment_check campaign` | 3 runs, 16,255 rows | 1 run, 4,751 rows |
| `payment_check resending` | 2 runs, 12,600 requests | 1 run, 3,120 requests |
| `payment_check gateway` and `instant` | 1 run each | 1 run of `gateway` |

The faults were kills, pauses, short stalls, partitions, store outages, and empty, old, damaged or restored disks. The history checker detected all 12 violations that were planted in a record.

**Checked:** P1 (without a loss of power), P2, P3, P5, P6, P7 and P10; the statuses of payment ids, files, instant payments, returns and recalls; feeds, inboxes, balances and statements.
**Partly checked:** P4 (slow bulk links changed no leader), P8 (stalls of up to 18 s beside equivocation), P9 (settlement after the faults, without its bound) and P14 (no clear text at third banks).
**Not checked:** P11 to P13, every latency bound, a loss of unsynced writes, full disks, S3, hardware tokens, upgrades and `recovery`. The history campaign decodes the log with the shipped Python client; `promise_check` uses its own code.

### Flags and their causes

- **63 returns and refusals stayed `PDNG NARR`.** Their original was rejected for a blocked account (54), had not executed (7), or executed only after the response (2). The creditor's bank may not read such an id, and a denial is no proof, as `docs/gateway.md` states. Each message's own id stayed unused. The checker wrongly expects a final status. Without faults, the return of a rejected or absent payment is `PDNG`, that of a timed-out one `RJCT NOOR`, and that of a settled one `ACSC`.
- **8 feed reads had `voided` where the checker expected `payer_blocked` or `payer_frozen`.** Each entry is the cancellation of a sequence, a payment of zero, by a blocked or frozen account. It uses the sequence all the same. The CLI shows every effective cancellation as `expired`, which the checker renames to `voided` and accepts only in place of `invalid_amount`. Reproduced without faults: a resending after the unblocking is `expired`, and moves no money.
- **2,352 of the 15,720 requests of `resending` got HTTP 400.** Each resends old bytes after its sender's BIC has moved to another bank, so the message names that bank as its sender. No first attempt got 400, and no resending changed a balance. This includes settled payments: their unchanged resending gets 400 instead of the first status, as the gateway's rule for `DbtrAgt` and its table of responses allow.
- **Most `PDNG` statuses of `resending`** state a moved BIC, a reused id, or a date before the id window, which that workload causes on purpose. They were grouped by their stated cause, and not each traced to the log.
- **The first `payment_check campaign` (seed 712) reported 10 violations, which were a bug of the checker.** Its replay lacked two documented rules of protocol version 3: adopting an id window renews every claim, and an expired resending can be a duplicate. With them (`e4c3c589`), the same record has no violation, and neither have three new runs.
