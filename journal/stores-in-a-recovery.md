# Object stores in a recovery, and as evidence of an old disk

Models showed two false assumptions in 0.6.0. A recovery took what it could not see for absent, and a start took a check without an answer for passed. Each lost a confirmed payment without a warning.

One constraint shaped every fix: a node can return to 0.6.0, which decodes the manifest and the checkpoints strictly. So neither has a new field. The store has two new kinds of objects, `owner` and `changes/`, which 0.6.0 ignores.
Three validators ran 0.6.0, this build, 0.6.0 and this build in turn on the same stores, and at each step the other release restored one of them.

## A validator whose store has not answered

| Option | Result |
|---|---|
| A longer timeout | Any timeout forks the chain when it expires |
| Wait for the store | A validator cannot restart during an outage of its store |
| Count the disk as lost until the store answers | Safe. But with one of three validators down, a restart beside one unreachable store stops the network |
| Tolerate up to f unchecked disks in a quorum | Of three validators, two old disks and one that was down fork the chain |
| A mark of a clean stop, or a height outside `data/` | A snapshot of the volume has those too |
| **Count the disk as lost; once the store has failed, also accept a quorum in which no other disk is unchecked** | Chosen |

A slow store has not failed, so it is awaited. What remains is a quorum with one old disk whose store is down, while the validators that know better are down too. That is over f faults, and looks exactly like one validator's outage.
The node finds such a fork when its store returns, and stops.

The price is that a network which restarts as a whole, while most stores are down, waits. `store confirm-disk` ends that wait. It holds only for the running process, since a setting or a lasting file would be in the next snapshot.

The check compares heights. For that to be exact, the node syncs its headers before it uploads them. Otherwise a power loss could leave an intact disk behind its store.

## A damaged checkpoint

A second copy would not help the existing stores, nor a segment whose checkpoint was never written. A segment's name has its heights and the digest of its index, so the listing of `log/` shows all that the checkpoint would.

The danger is a segment of an abandoned chain, which links to the agreed block by its hash. A header's view has the number of its recovery, so a segment counts only if that is the last known one.
A hole below a found segment becomes an entry for a lost catalog, which the node repairs like any other.

## The disk and the store together

`apply` could copy the missing blocks to the disk, but an old disk may lack more than fits. It raises the evicted height instead, as `restore` does, to the last block that the disk lacks. `inspect` computes the same height, and writes nothing.
The store may lack a block below that height, so the node keeps the local copy of each adopted segment until it has found or rewritten it. The first version lacked that rule, and [deleted the only copy](bugs/bug-apply-evicts-blocks-that-the-store-lacks.md).

`inspect` still reports around damage, since another node may have those blocks. It lists what may hide a later block, and `decide` refuses if that is above the agreed one.

The seeded test found two faults in the first version: after `apply` no node served a reported block of a segment that no checkpoint listed, and without a manifest, a lost evicted block counted as intact below `--verify-gib`.
With their fixes, 1,500 seeds pass, and 68 of the node simulator's `store-recovery`.

## Missing segments

The progress of a refill could not go into the checkpoint, and would not have shown a store that returns with other segments. So the node compares the tree with the listing whenever the store differs from its manifest,
with one request per catalog of 32 segments. After a crash between a checkpoint and the manifest, it begins at the first new entry. The time on a large store was not measured.

## What stays open

- The check for an old disk skips a damaged segment that no intact checkpoint lists, if the network has had a recovery. Its name does not show whether that recovery has abandoned it, and counting it would make an intact disk look old at every start. A fix needs `apply` to store the names of the segments that it abandons. The expected failure is `damaged_unlisted_segment_shows_an_old_disk_after_a_recovery`.
- Only a read or a sample finds a flipped bit in a sealed segment. So `inspect` counts such a segment as intact below `--verify-gib`. That can keep a block that nobody can serve, but abandons none. The expected failure `log_ends_before_a_corrupt_batch_below_the_verified_bytes` shows it on a disk.
