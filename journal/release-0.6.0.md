# The checks of release 0.6.0

All of these ran on one shared machine with 32 cores, at a load average of 30 to 500. Each section names its commit, since the code was still changing.
[The promise check](promise-check.md) and the payment checks have entries of their own.

## Model checker

All 14 searches that [its README](../crates/simulator/README.md#model-checker) lists found no fork. They ran at 5f22b8b1, and the model has not changed since.
The largest, six validators with rounds 1,1, has 143,683,072 states, and took 28 minutes at the lowest priority.

## Protocol simulator

No run forked or lost a payment.

| Code | First seed | Seeds | Failures |
|---|---|---|---|
| 5f22b8b1 | 1,100,000,000 | 30,000 | Five, which pass at 59b030d2. In four, a timely leader was blamed for a withheld complaint. In one, the checker had forgotten a fault |
| 59b030d2 | 1,200,000,000 | 100,000 | Three, see below |
| 59b030d2, with `--change` | 1,210,000,000 | 5,000 | None |
| 917cbb0a | 1,300,000,000 | 100,000 | None |

The three failures also occur at 917cbb0a:

- **1200079517 and 1200089916 are open.** A timely validator blames a timely leader, once for a late block and once for a late complaint. Both seeds have f Byzantine validators that are near everyone. The cause was [analyzed later](bugs/bug-near-byzantine-validators-replace-leaders.md#two-seeds-of-the-simulator).
- **1200046926 is a false alarm,** which [a second model confirmed](#independent-review). The checker reports a vote without a synced header. The validator had synced that header at 3.038 s, and first voted at 3.090 s.
  It had finalized another block at that height, so its checkpoint at 3.232 s rightly dropped the header. A repetition of the vote, from just before that checkpoint, was written at 3.357 s.
  The check was unchanged in that release. It has since been [corrected](bugs/bug-simulator-reports-replaced-header.md).

## Node simulator

| Code | Random seeds | Seeds of the 12 scripts | Failures |
|---|---|---|---|
| d3ae0949 | 320 from 1,000 | 325 from 1,000 | One, from [a fault of the simulated disk](node-simulator.md#wrong-guesses) |
| With the fix of that fault | 320 from 2,000 | | None |
| 89e71f22 | 384 from 5,000 | 390 from 5,000 | None |

Any change of the code gives CI's fixed seeds new schedules, so CI is only as stable as fresh seeds are. The rarest message that its 64 random seeds must log occurred in 34 of 320 seeds, so they all miss it in fewer than one build of 1,000.

## Reproductions of earlier bugs

Of 131 scripts, 119 pass, and [replaced-cases.md](replaced-cases.md#at-060) has the adaptations and the 12 others. 118 of them ran on a release build of ee4a7aeb, and one, which compiles a program, on a slightly earlier build.
None found a bug again. Some passed for the wrong reason at first: they used private fields of the Python client, which had moved, and so sent no load or pinned no validator.

## Upgrades

`scripts/upgrade-check.py` passed for each of the five releases, with a release build of 4eb0c593. Each network has three members, an archive, and a system with its own credential, unless its release had none.
The script compares balances, a statement, a feed and a receipt before the activation, after it, and after a store has replaced the archive. Each time it first reruns every earlier payment and file, and no rerun moved money.

| From | Reruns after the activation |
|---|---|
| 0.3.0, 0.4.0, 0.5.0 | All five are reported as settled |
| 0.2.0 | Three are settled. The two undated files are refused, as the manual says |
| 0.1.0 | The payment with a sequence is settled, and both files are refused |

The script does not cover the changelog's steps for systemd, exposed epochs or incomplete index rebuilds.

The fixtures of 0.6.0 were written at 4eb0c593. The writers had left out every `*.log` file, which would have dropped the manifest. The first network with a history took 15 MB, since four sparse indexes of 80 MB
separated the copies of each batch by more than xz's dictionary. With `tar --sparse` and one remittance text for all rows, it takes 2.9 MB.

## Installation

At 4eb0c593, `cargo install --locked --git file://…` built the program from a bare clone, and `python -m build` built the wheel, which went into a new virtual environment.
Outside any checkout, these then worked: `vatrena demo`, the README's payment and receipt, the Python README's program, the Python example, the instant payment of the gateway's page, and `audit`.

## Flaky tests

| Test | Cause | Runs |
|---|---|---|
| `owner_refuses_payments_before_the_holders_stop_its_lane` | The first refusal can be transient. The test stopped its load, and waited for a finding that was rightly absent | 3 of 40 failed before the fix, and 0 of 60 after it |
| `idle_connections_lock_out_no_client` | Probably a read of the report before the evicted connection's task had counted the eviction. The test now waits for the count | One failure in three passes of its binary. Alone, 0 of 150 failed before the change, and 0 of 150 after it |
| `instant_payments_are_answered_or_time_out_while_a_validator_restarts` | Still unknown, and unchanged | 61 further runs of its workload read every final balance |

One pass over all 83 test binaries that use real time, and two partial ones, found no other flaky test.

## Not done

The process harness stays in `crates/cli/tests/harness`, and was not moved to `testkit`. The commands' tests already share it, and only their package gets the program's path from Cargo.
The in-memory clusters of `consensus`, `lanes` and `execution` remain, for [the reasons given before](node-simulator.md#what-it-replaces).

## Independent review

A model that wrote none of the code made this review at 1b78f529.

### Seed 1200046926

**The failure is a false alarm, and breaks no proof.** The seed still fails at that commit, and its trace has the times given above.
Validator 1 synced the header of view 95, height 6 before it signed the vote. At 3.199 s its block store had synced the finalized block of view 98 at that height.
The checkpoint then dropped the header, and a stall delayed a repetition of the vote until after that.

A validator can therefore send a vote whose header is no longer durable. By the code, that needs no stall and can be a first vote, since finalizing a block of a later view does not clear the current view's rounds.
But `find_next_block` signs only after the header's sync, and `needs_logging` drops a header only when the block store durably has a finalized block at its height, as C8 allows.
If that is the same block, its header is durable. If it is a rival, Theorem 1 excludes that the voted block is ever committed, and Theorem 3 needs only the headers of committed blocks and their ancestors.
Lemma 5 rests on abstention, and not on stored headers.

`check_synced` is thus stricter than the protocol. It should accept a vote whose signer had synced the header and has since synced a finalized block at that height. It is unchanged.

### Changed tests

These verdicts come from reading the changes and the code that they test. The tests were not rerun.

- **ba8a3dd2 is as strict.** It still requires the refusal, the finding, its message and its action, now within one timeout instead of two, and the finding may name no party at all. The finding need not outlast the load any more. The checks that the lane continues are unchanged.
- **680a6020 is as strict,** except that the count of evictions may arrive later. The test opens no connection while it waits, and asserts the limit of 16 connections on every poll.
- **76e7e842 is as strict.** Its assertions are unchanged. The old input had a lock above the agreed block with a view from before the recovery, which a node must now discard. The new log has one header above the agreed block instead of three, and must still stay unchanged.
- **04013170 is stricter.** It corrects the simulated `stat`, and adds the check that a recovered node has space for payments. The exemption that left the README belonged to the command that 222d7767 had deleted.
- **ee150e7d is slightly less strict, and rightly so.** It differs only if a delay fault replaces one that ends later. Throttling is then excused until 2Δ after the later end, because messages that the first fault delayed still arrive until that end. The first fault alone had the same exemption.
