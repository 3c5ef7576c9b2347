# An old disk whose store was down forked the chain beside a lagging peer

**Found by** a model that wrote none of the code, in its test of [an earlier fix](bug-one-store-outage-stops-network.md). Release 0.6.0 forks too.

**Symptom.** Two of three validators confirmed a payment, and returned to old disks. The store of one was down, and the other store showed that its disk was old. All three started, and the balance was 1.00 instead of 778.00.

**Cause.** The validator whose store was down started with the answer of the third, which had missed the payment. The validator that knew better could only answer like one with a lost disk, and a liar can do that too.

**Fix.** A validator with an outdated disk sends everyone the newest commit certificate of its store, after verifying it. It keeps one that does not verify for its later epochs, and skips those that a recovery may have abandoned.
A validator whose store is down does not start beside only q − 1 checked disks while it knows a commit certificate above its lock. With at most f faults, a correct signer of that certificate answers with its lock, so a liar gains no veto.
The rule is evaluated until the start-up ends. If a responder's disk is unchecked, the validator first waits `startup_timeout_ms`, since that responder's store may be about to answer.

The certificate alone would not do. Its receivers would extend the last sealed block, and silently drop the confirmed blocks above it.
Nor can a validator take its own signature in the certificate for proof that its disk is old: it also commit-votes for a block whose certificate it receives, without a lock.

**Test.** `certificate_of_a_store_keeps_an_unchecked_old_disk_from_starting_beside_a_lagging_peer` and its control in `crates/consensus/tests/cluster/recovery.rs`, `stored_certificate_is_published_only_in_its_epoch`, and `an_old_disk_gets_the_newest_readable_certificate_of_its_store`. `old_disk_whose_store_is_down_waits_if_another_store_shows_later_blocks` runs real processes.

**Cost.** With one lost disk and another validator's store down, a bare quorum starts up to 5 s later. An outdated disk reads a few more records of its store.

**Open.** The chain still forks if the validator whose store has the blocks is down, or that store takes over `startup_timeout_ms` to answer. The other two then have the inputs of a run with one crashed validator and one store outage, in which they must start.
That takes over f faults. The expected failure is `old_disk_whose_store_is_down_does_not_fork_beside_a_lagging_peer`.

## A second attempt

Call the validator whose store is down a, the lagging one c, and the third b. Cut the run at the moment of the old copies, and let b crash and a's store fail right there. That run has one fault, so P9 requires a and c to start.
Their disks, messages and store errors equal those of the forking run, and only the wall clock is later, as after any outage. So no rule on these inputs passes the test and keeps P9.

| Further input or rule | Why not |
|---|---|
| Wait for the store, or for b | One crash and one store outage then halt the network at a restart. [That halt](bug-one-store-outage-stops-network.md) takes one fault, and the fork takes three |
| Wait longer than `startup_timeout_ms` | It covers a slower store of b, but not a b that is down, and prolongs that halt by as much |
| Read b's store from a or c | They have no credential for it, and a Byzantine b controls it. Its outage would leave the same two runs |
| Record the inode and the birth time of the write-ahead log | That detects a restore of files, but not of a volume's snapshot. It also takes a move to another volume for a lost disk |
| A monotonic counter in a hardware token | It would distinguish the runs, but few hosts have one, and it would be written with each sync |

Nothing was changed.
