# Planned stops, and what a change still costs

**Problem.** A rolling upgrade stops every validator once, and ends with a change. On SIGTERM a node closed its connections at once, so its clients had to notice that and send their open payments again.
Its unordered batches stayed in its lane, and were ordered as repetitions after the restart. And a change restarts every thread, which held payments for 8 s at the full rate.

## The stop

Admission refuses new transactions as unavailable, which clients already answer by trying another validator. The node stops when no admitted transaction is open, when it cannot settle any, or after 3 s.

A leader does not resign first. By C6 a closed connection is blamed at once, so a resignation would start the same view change a moment earlier. That view change waits 2Δ, and round 0 another Δ.
A handover without those waits is a change to a safety rule, and was not attempted. The delay of a rolling restart has not been measured on a quiet machine.

## The change

A change still restarts every thread. Traces of three seeds of the whole-node simulator show the following. Its time is virtual, and computation takes none.

| Step | Time |
|---|---|
| From the executed boundary block to the end of all threads, most of which check for a stop every 100 ms | 115 to 150 ms; once 365 |
| Opening the stores again, which is mostly syncs | 100 to 110 ms |
| Start-up (C7), once all validators are connected | 150 to 160 ms |
| The election and the first view change | 100 to 140 ms |

The traces also showed a validator that entered the epoch first being refused for its chain id by a peer that had not. It then waited 1 s before it dialed again, and start-up waits for every peer.
A new mesh now repeats that dial after 50 ms. The rest of the 8 s does not appear in the simulator; it is presumably the replay from the last snapshot, and the clients' new TLS handshakes.

## What a change without a restart needs

This is from reading the code.

- **Execution can already cross a boundary,** and does so in every replay. What stops it is that the certifier, the assertions and the indexer hold one `Committee` or `Genesis` for the life of their threads.
- **Clients rely on the closed connection.** They read a node's epoch once per stream. The first response of a new epoch must carry the change before any connection may survive.
- **Peer indexes are positions.** Members come before followers, so a new member renumbers every follower in the mesh, the bulk plane and the header sync. The batch store and `Status` also fix the number of lanes when they open.
- **The API derives its credentials, quotas and TLS identity from the epoch** when it starts. A suspension or a new transport key relies on the restart to end connections.
- **A snapshot cannot be the handover.** None is taken while a change is approved, since the accounts do not hold the change. Passing the ledger in memory would also have to pass the indexes' unflushed tables.
- **A batch of the next protocol version bans its sender for that lane** at a node that has not entered the epoch yet. Today the restart clears that ban.

So the first step is a change that keeps every member, key and address, which covers activations, parameters and quotas. It needs one watch of the current epoch, the change in client responses, and a control
thread with its own supervisor. Changes of members can keep the restart until peer indexes are stable.
