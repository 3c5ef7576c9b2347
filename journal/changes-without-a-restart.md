# Changes without a restart

**Problem.** A change stopped every thread, replayed the log from the last snapshot, and closed every connection. At the full rate, that held payments for over 8 s.
The design below is implemented, but its delay is not measured.

## The node

One watch carries the `Membership`: the network, the committee, the role and the peers. Whichever thread learns of a certified change stores it and replaces that value.
Every other thread looks for an update after it has received an input, so it is never in an earlier epoch than the sender. Each state machine grows in place, and a mesh closes only the connections whose key or address has changed.
A `Submit` stream announces the epoch before its first receipt. If a voting key is replaced, the transactions of its unordered batches are sealed again.

## Consensus

| Option | Cost |
|---|---|
| Start the next epoch's consensus while the old one orders | Two machines, two write-ahead logs and two meshes on one port, and a wait of `startup_timeout_ms` after the approval. Not built |
| Replace the machine on the same connections | One marker per connection and epoch. Built |

Start-up exists because a validator may have missed messages, or may have voted before it restarted. Neither applies to one that crosses the boundary while it runs.

- **E8 Continue.** Each control frame belongs to the epoch of the last marker on its connection. The frames of a peer that is ahead wait, which equals a stall.
  A validator skips start-up if it enters within 10Δ of finalizing the boundary, is not recovering, and has finished its own start-up below the boundary with the answer of a correct peer.
  That peer would have reported a lock on a committed boundary, so no earlier process of this validator has voted in the new epoch.
- **E9 First view.** From protocol version 2 on, every validator begins an epoch in one view, which the boundary's leader leads unless the change affects it. No earlier view has a lock, so this one is active without a view change.

A validator that lacks the earlier log is no longer a follower. It only withholds its commit votes until it holds that log, or the epoch has a commit certificate.

## What a review found

A review by reading found three defects in the first version. Only the second has a test.

1. An added validator could end its start-up on f + 1 answers, and vote while a correct validator without a link to it skipped start-up. It now waits for all peers or the timeout.
2. A marker of the epoch after the next discarded the waiting frames of the next one. Markers now wait with the frames.
3. A validator answered a read index while its lock was the boundary, although the next epoch might have committed.

## Open

- Round 0 of the first view is narrow, and so waits Δ. Its parent is unique, so it could be wide.
- A validator that the last change has affected waits for all peers at every start-up of that epoch, although only the first needs that.
- A leader is still replaced if a quorum's execution lags at a change.
