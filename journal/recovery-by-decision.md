# Recovery by reports and one decision

**Problem.** The recovery of 0.5.0 was seven manual steps around `member confirm-log`. It had 19 bugs. Four more were reproduced after the release, and one step moved away the only copy of the ledger. Three false assumptions caused nearly all of them:

1. *A node can be judged alone.* But one node may have a header, and another its batches. After a power loss, a node's own stores end at different heights.
2. *A node's files show whether it has run since the members decided.* Two marker files and then a modification time were tried, and each dropped a lock or refused a valid recovery.
3. *What is stored may be used.* Kept batches resumed their lanes, so the choice was between losing them and ordering abandoned payments.

**Decision.** [Three commands](../docs/recovery.md). `crates/recovery` computes the decision from all reports, and each node's plan, without IO.

| Question | Options | Choice |
|---|---|---|
| How to know that a lock is from before the recovery | A time, as in 0.5.0; a marker; a fence | A fence: the decision's id is part of the peers' handshake. A node cannot vote on the continued chain before it has applied the decision, so there is nothing to infer. The cost is that later members and followers apply it too |
| How to invalidate abandoned certificates | A new epoch or signing domain; a jump in views | The jump, by 2^32 views per recovery. No quorum of the old chain may be left to certify a new epoch, and every client would have to trust the decision. A view is in every lock, commit certificate and boundary block, and needs no clock |
| How consensus restarts | Write the agreed block's commit certificate and the last blame certificate to the write-ahead log; start from the block as from an epoch's first one | The second. A locked block and a boundary block may have no commit certificate, and no blame certificate survives if only a follower has the log |
| Which blocks count | Whatever a store has; only what a quorum has signed | Only that. A node skips the signatures of a finalized batch, so a forged report could otherwise move money |
| What a report has | Every header; samples | The last 256 blocks, the incomplete ones, and 1,024 hashes at each power of two. By arithmetic, the hashes of a billion blocks take 0.4 MB |
| What a node keeps | Everything that no report contradicts; only up to a matching hash | Only that. A node that is d blocks behind sets aside at most d / 512 more, and takes their batches from its own quarantine |

**What the random test found.** `crates/node/tests/recovery` writes chains with forks and admissions through the real stores to simulated disks, lets each store end at its own height, and cuts the power. It compares the decision with what was durable.

| Seed | Fault in the first version |
|---|---|
| 7, with a crash at each write | A crash between the creation of a store's directory and of its `segments/` made every later attempt fail |
| 62 | Blocks below the checked range counted as complete, although the index showed absent headers |
| 1023 | A lock was ignored unless it extended the highest finalized block |
| 1099 | A boundary block whose only certificate was on its padding counted as unproven |

The test was wrong twice. It chose a chain whose link to the common blocks no report had, and then expected those blocks (seeds 26 and 99). And it required equal sets of readable batches before and after, although one more was readable afterwards (seed 1321).

With those fixed, 10,000 seeds passed: 1,000 ended on a branch of a fork, 1,685 at a block with only a lock, and 179 at a boundary block. So did 400 seeds with a crash at each write of `apply`.

**Time.** On a devnet with 100,000 payments (22 MB of batches, tmpfs, a busy machine, one run), `inspect` took 21 to 29 ms and wrote 144 KB, `decide` took 66 ms, and `apply` 75 to 99 ms. No larger log or committee was timed.

**A fork in the first version,** found by a model that wrote none of the code. The decision named the members that had reported, and `apply` marked their empty write-ahead logs as complete. A replaced host must apply the decision in order to connect, so it got that mark
long after its predecessor had voted, and formed a quorum with a lagging validator. The author had seen the case, and wrongly taken it for an operator's error. The false assumption was that a member has one directory. The decision now names the inspected directory,
by a file identity that no copy has and that `apply` destroys. A token written by `inspect` would be simpler, but a backup would have it too. `replaced_host_of_a_reporting_member_starts_as_after_a_lost_disk` is the test.

**Replaced reproductions.** The scripts for 0.5.0 call `member confirm-log`. These tests keep their faults and invariants. Those marked with * run real processes, on files that are edited into the fault's state.

| Script or report | Test |
|---|---|
| `confirm-log-after-power-loss.py`, and blocks that only the write-ahead log has | `blocks_that_only_the_write_ahead_log_has_are_kept_although_the_checkpoint_is_above_the_headers`, `payment_whose_header_only_the_write_ahead_log_has_is_kept`* |
| `recovery-at-boundary-stays-stopped.py` | `network_continues_from_a_boundary_block_whose_change_no_node_has_stored`* |
| `recovery-cannot-end-before-change.py` | `log_ends_before_a_change_whose_earlier_batches_are_lost`* |
| `survivor-keeps-abandoned-lane.py` | `survivor_with_a_batch_of_an_abandoned_member_continues_its_chain`*, and the unlinked blocks of `recovery_keeps_every_durable_block` |
| [The only copy is on a node without headers](bugs/bug-node-without-block-has-only-transactions.md), an expected failure | `recovery_keeps_the_batches_of_a_node_without_headers`* |
| A kept batch of an abandoned chain is ordered again | `recovery_does_not_settle_a_lost_payment_of_nodes_without_headers`*, `node_that_returns_with_an_abandoned_change_disturbs_nobody_until_it_applies_the_decision`* |
| Stored batches' signatures were not verified in epoch 0 | `stored_batch_with_the_signature_of_another_key_is_not_held_in_epoch_0` |
| The tests that `confirm-log` keeps a new lock | `repeated_application_keeps_a_later_lock_and_does_not_vouch_for_a_replaced_disk`, and the test of the returning node above |

## Abandoned certificates

At first only the epoch of the recovery started in a high view. A signature covers only the number of its epoch, so a block of an abandoned later epoch with the same keys passed for a fork, and stopped the node.
Now every later epoch starts there too, and the view alone dates a block. A state certificate has no view, but the header in a snapshot's offer has. A fork can begin below the agreed block, so an empty node takes no snapshot from before the recovery.

## Clients

At first, clients accepted the receipts of abandoned blocks: their signatures are valid, and the statements of settlements and balances have no view.

| Question | Options | Choice |
|---|---|---|
| How to date results and states | A bound on timestamps; a signing domain per recovery | The domain. A bound needs clocks, and fails if an unreported quorum keeps running. With the domain, a client without the decision verifies nothing new, so it cannot mix the two chains unnoticed |
| Which statements get the domain | All; those without a view | Only results, states, assertions and head bounds. Consensus and a later recovery keep verifying abandoned votes as before |
| How a client learns of it | From nodes, since any certificate in the new domain proves that a quorum has applied it; from its genesis file | The file. Retired keys could otherwise rewind a client, a liar that is asked first would still succeed, and a bank must reconcile before it continues anyway. Nodes state the number only for the error message |
| A fork that begins below the agreed block | Certify the kept blocks again; list the abandoned hashes; list the kept ones | The kept ones, from the last common block to 1,024 above the abandoned tip. Certifying again would execute up to the whole log, and a list of abandoned hashes would miss the unreported ones. A height without a hash is refused, so `decide` asks for a denser report |
| Stored heights, changes and cursors | Tell the operator to delete them; bind them to the recovery | Bind them. A cursor above the agreed block would silently skip the payments at the reused heights |

The list holds 40,000 hashes, because the genesis file has 4 MiB. If both chains of a fork are longer than that, clients refuse the rest of the kept blocks beside the abandoned ones. A fork that no report has is not listed.
The cursors of the libraries are plain positions, so only the commands and the gateway check theirs.

`test-vectors/recovery.json` has each kind of receipt with and without the record. Without it, which is the earlier behavior, the verifiers accept all six receipts of abandoned or undecided blocks. The random recovery test checks each decision against the blocks of both chains.

## A write-ahead log that returns

If `data/wal` was a volume that was not mounted during `apply`, the node later trusted it: it finalized abandoned blocks, or waited for an abandoned change. Each start after a recovery now judges the log.
The views of its blocks above the agreed one show on which side of the recovery it was written. A log without such a block needs the empty file `wal/recovery-ID`, which `apply` writes.
A log from before is backed up and replaced, as after a lost disk. The file alone would not do, since a restore may copy an old log beside it, and the views alone would not either, since a log may have only an epoch.
