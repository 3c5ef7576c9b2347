# Tolerated faults continued an ended epoch

Found by a model that wrote none of the code.

**Symptom.** Three validators grew to five while one was down. Later another restored `data/` from before the change, and both started in a partition. They were a quorum of
the ended epoch, and one sequence paid twice, with two valid receipts. No committee ever had more than f faults.

**Cause.** Theorem 7 dropped the old committee's fault bound once the next had finalized a block. But its keys could still sign for it, and only `data/` recorded its end.

## What no protocol can prevent

Let q keys of epoch e run on hosts that missed the change or were restored whole, and cut them off with a client that knows only e. Their disks and messages equal those of a run
in which no change happened and the other n - q validators crashed. n - q is at most f, so in that run they must finalize (P9). Hence they do in both.

The argument holds, with two qualifications. It needs the restore to include every record and the key; a counter in hardware would escape it, and the product has none. And it assumes
that a proposal cannot exclude the case. It cannot: for odd n, f + 1 = q, so one retired key and f later faults are a quorum, and every key replacement would have to be refused.
So `docs/epochs.md` states it as assumption H2, and the code makes sure that the faults of the present committee alone cannot break H2.

## Fix

- A node stores each change in `known-changes`, beside its keys, before it enters the epoch and at every start. Upgraded networks get the file at their first start.
- `propose`, `approve` and `submit` refuse a change that exposes an epoch (E6). The ledger does not, so stored logs replay unchanged. A change of an already exposed network is accepted unless it exposes another epoch, or the remedy would be refused.
- `change list` names the exposed epochs and the keys to replace.

| Rejected | Why |
|---|---|
| Appending to `genesis.toml` | The file may be shared, linked or managed by a deployment tool, which would undo the record |
| Refusing to run with a read-only directory | It would halt such a network at its next change. Without an exposed epoch, the record is not needed for f faults, so the node warns. With one, it refuses to start |
| Limiting each step | 3, 4, 5 exposes epoch 0 as well |

**Tests.** `quorum_with_restored_data_directories_stays_in_the_new_epoch` in `crates/node-simulator/tests/seeds.rs`, `three_grow_to_five_only_with_two_new_keys` and `exposed_epoch_of_an_older_network_is_listed_until_its_key_is_replaced` in `crates/cli/tests/epoch_recovery`, and `crates/simulator/tests/ended_epochs.rs`.

**Cost.** A small committee must replace keys to grow, also when it resumes suspended members. One more file, and one more sync per change.
