# Protocol versions and rolling upgrades

**Problem.** Every upgrade up to 0.5.0 needed all validators to stop, and nothing enforced that: 0.4.0 and 0.5.0 connected to each other. An old validator that met a new action
logged invalid blocks and reported its peers as down. The new rule for payment ids changes what a stored transaction would do, so it needs a block at which it begins.

**Decision.** The epoch selects the rules. [upgrades.md](../docs/upgrades.md) has the result. The options below were compared by argument, unless a figure is given.

## Readiness

| Option | Verdict |
|---|---|
| `change submit` asks each validator | The answers are unproven, and another submitter skips the check. It remains as a second check, since a declared validator may be down |
| The change carries the validators' signatures | A rollback could not withdraw one |
| A transaction signed by the administrative key | That key is offline, so the declaration could not be automatic |
| **A transaction signed by the voting key** | Chosen |

A declaration uses a serial number instead of a sequence of the member's account. Otherwise a stolen voting key could retire the sequences of the administrative key. It therefore has no receipt,
and its outcome is in the range of those that consume nothing. The account's proof shows it.

A validator without a declaration counts as ready for the version in force. So a new network has no such transaction, and the leaves of old logs keep their bytes.

A declaration names one version, not a range. With "up to N", a node with the test version would also claim every future real one.

## The version of a batch

The plan was a field in the batch header. That header is signed, hashed into lanes and part of every commit receipt, so the field would have needed a second format in every verifier.
It would also have been redundant: a validator must check the transactions against it anyway. The version is derived from them instead, at one comparison per transaction.

A premature batch is refused as malformed, before it is stored. Treating it like an invalid signature was the first plan, and is wrong twice. Such a batch is stored before its verdict,
where a rolled-back release would find it. And its lane would be marked as Byzantine, although its owner may merely have entered the epoch first.

## The envelope of a change

The bytes of a change are hashed into stored boundary blocks, so they could not get a new header. One last action tag wraps every later action with its length. Any payload decodes, and an unknown one is rejected
only at the majority, as an invalid one is. So a later release that knows the action replays the same outcomes, which [0.5.0 needed a new operation for](bugs/bug-upgrade-reexecutes-rejected-approval.md).
That release must reject its new actions until its version is in force, also within the activating change. Version 2 is exempt, since no release has the envelope without it.

The first draft refused an activation of an unknown version in `apply_changes`. An outdated node then could not store the end of its epoch, and would have voted in it again after a restart, which opens its key.
Now the change is applied and stored, and the start of the next epoch fails.

## The first horizon

The first design set it to the day of the activation. But 0.3.0 to 0.5.0 paid dates up to tomorrow, and their payments omit the `InstrId`. A resending of such a payment that keeps its date and only that id would be paid again.

| Option | Verdict |
|---|---|
| Refuse only transactions with an `InstrId` on those two dates | The id can move to `TxId` |
| Let clients look for the old markers | 0.4.0 wrote none, and this is the inference that the release deletes |
| **Activation day + 2** | Chosen. The cost is that files dated today or tomorrow need a new date |

The horizon itself is accepted as a date at once, so dated payments do not stop. Members who know better can state their last date. `devnet` derives it from the last stored block.

## The test version

A Cargo feature would need a second build in CI, and an environment variable is shared by all nodes of one simulated process. A key in `node.toml` has neither problem, and lets operators rehearse.
Its limit is that both "releases" are one program. The refusal of a version that the program really lacks is tested without processes.

That refusal was also tried once with two programs, the second built with `ProtocolVersion::LATEST` at 3. The outdated validator, `pay` and the Python client named the version.
`balance` did not: it retried for 30 s, and then reported the last node's closed port. That error now ends a read at once. CI has no test of it, since it needs a node of a later version.

## Beside release 0.6.0

`scripts/upgrade-check.py` rolls three validators and a follower between 0.6.0 and this release under load, in both directions, after SIGTERM and after SIGKILL. It then activates version 3, which ends the follower and the client of 0.6.0.

Its load is too small for an increment, so the benchmark of 0.6.0 ran once with five validators that changed their release at each of six restarts, at 8,000 payments a second.
0.6.0 opened padded segments and this release's snapshot, and ignored the increments, which this release applied again afterwards. All 1,199,062 payments committed, and the checker reported two violations:

- **17 transactions that no client sent.** The validators logged 17 declarations of readiness, which that checker does not know. A node repeats its declaration every 5 s while it replays the log.
- **A settlement of 1,561 ms**, beyond the workload's limit of 1,500 ms, at a load average of over 200 on 32 cores.
