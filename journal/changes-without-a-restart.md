# Changes without a restart

**Problem.** A change stopped every thread, replayed the log from the last snapshot, and closed every connection. On 64 hosts at the full rate, that held payments for over 8 s.
The target was 250 ms more for any payment, or 500 ms with f validators down. [epochs.md](../docs/epochs.md#rules) has the resulting rules and proofs.

## The node

One watch carries the `Membership`: the network, the committee, the role and the peers. Whichever thread learns of a certified change stores it and replaces that value.
Each state machine grows in place, and a mesh closes only the connections whose key or address has changed. The object store's thread needs no watch: it uses only the chain id and the member's index, which no change alters.

The Python client had relied on a closed connection to learn of a change. It now reads the epoch of each response.

## Consensus

| Option | Cost |
|---|---|
| Start the next epoch's consensus while the old one orders | Two machines, two write-ahead logs and two meshes on one port, and a wait of `startup_timeout_ms` after the approval. Not built |
| Replace the machine on the same connections (E8, E9) | One marker per connection and epoch. Built |

Start-up exists because a validator may have missed messages, or may have voted before it restarted. Neither applies to one that crosses the boundary while it runs.

## What each step gained

The longest commit latency in ms, in single runs of 16 validators at 5,000 payments a second on a busy machine. It was about 125 without a change, and 245 with 7 validators down.

| Step | Case | Before | After |
|---|---|---|---|
| No restart, no start-up, no election | A parameter | | 272 |
| The boundary waits for a quorum's statements of the approval, and the certificate travels on the control links | The leader's bulk links take 1.5 s | 993, and a view change | 266 |
| No ban for a batch of a retired key | A new voting key | 452 to 467 | 255 to 266 |
| Round 0 of the first view is wide | A parameter | 260 | 211 |
| | 7 validators down | 406 | 488 |
| The leader chooses round 1's setting by its connections, not by the peers that have entered | A parameter; an admission | 211; 281 | 186; 181 |

- The wide round is a trade-off. With fewer than a fast quorum up it waits 2Δ instead of Δ, but that case has twice the allowance. The boundary block cannot carry the choice, since its marker uses that field.
- The slow new voting key was first attributed to the 50 ms poll of the thread that seals the transactions again. Shortening that changed nothing (465, then 452). The cause was in the log: batches of the old key were still in transit,
  failed verification, and got their owner banned for 10 s, so that its next batches had to be fetched.
- A leader's resignation on SIGTERM gained nothing measurable over closing its connections (448 before; 436 and 426 after), since both start the view change at once. It stays because it does not depend on how long the drain and the exit take.
- With 64 validators on an overloaded machine, the benchmark reported replaced leaders that nobody had blamed. The status had combined the new epoch with the old view.
  In the same run an admission was followed by a real view change, after the leader's control messages had breached Δ.

## What the reviews found

Both reviews were by reading. Each finding has a test in `consensus/tests/rules/epochs.rs` or beside the epoch gate. Those of 1 and 3 to 7 were seen to fail with the fix removed.

1. An added validator could end its start-up on f + 1 answers, and vote while a correct validator without a link to it skipped start-up.
2. A marker of the epoch after the next discarded the waiting frames of the next one.
3. A validator answered a read index while its lock was the boundary, although the next epoch might have committed. The first fix missed a lock whose header was unknown.
4. The waiting frames of a connection were dropped when it closed, although they could have the only copy of a lock.
5. Timeliness was measured from the own finalization of the boundary. Byzantine validators choose that time, and could delay it until the frames of correct peers overflowed. It now counts from the own lock.
6. A validator that entered during a recovery got a start-up of 5 s, although its peers could be stalled for 60 s.
7. A validator kept its right to skip start-up after a recovery that had missed a peer.

The wrong assumption behind 4 and 5 was that the buffer equals a socket during a stall. It does only if it never loses a frame of a correct peer.

## Open

- A validator that the last change has affected waits for all peers at every start-up of that epoch, although only the first needs that.
- Byzantine validators that state the approval only to the leader can have it replaced, if the execution of the others lags by over a second.
- After a new voting key, each peer logs a warning for the few batches of the old key that were in transit.
