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

No rerun moved money. The script has no gateway and no open reservation, and does not measure how long a payment waits.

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
