# State that outlives its epoch

Since changes [no longer restart a node](changes-without-a-restart.md), nothing resets a thread's state for it. Models found six bugs of that kind in 0.6.0.
This is the result of reading every thread of [the node](../crates/node/README.md) for the rest. **Bold** marks what was changed.

A thread takes the membership after an input and before it handles that, so it is never behind the sender. Three things remain possible, and caused the bugs:
the receiver is ahead of the sender, it skips epochs during a stall, and a store is ahead of its reader.

## Queues

| Queue | Input | Why a late one is harmless |
|---|---|---|
| `control` | `Held` | **[States its epoch](bugs/bug-stale-holding-after-resumption.md)** |
| | `ChangeApproved` | States its epoch |
| | `RequestReadIndex` | Its number includes the epoch, and a later index bounds an earlier request |
| | `LogStored`, `HandoverFinished`, `RequestHeader` | Facts about the log, by height or hash |
| | `BroadcastExecution`, `SendFreshness` | Signed; the receiver verifies them for the height or in its own epoch |
| `wal_completions` | Sync tokens | Numbered above those of the last machine |
| `bulk` | `Acknowledged` | **States its epoch** |
| | `Forgery` | **[States its batch](bugs/bug-forgery-ban-outlives-key.md), and so the key** |
| | `Finalized`, `Repair`, `Backfill` | Facts about the log |
| | `Send`, `Outcome`, `ChargeRead` | The list of peers never shrinks; a removed member is filtered when the frame is sent |
| `own_batches` | Sealed batches | Their signatures are verified after an entry, until one is valid |
| `live_batches`, `batch_writes`, `batch_completions` | Copies in flight | The tokens of a replaced key are abandoned |
| `chain` | `CheckCertificate` | Verified when it is compared. **Waiting ones are dropped at an entry, and [need a certificate of the own block](bugs/bug-false-fork-at-boundary.md)** |
| `execution`, `executed_blocks`, `checkpoints`, `receipts` | Blocks and signatures | The height selects the committee |
| `assertions`, `witness` | Requests and signatures | Open rounds start again; the signer is read for each pass |
| `freshness` | Signatures and indexes | The answers of open rounds are discarded |
| `changes` | Certified changes | State their epoch |
| `transfer` | Offers and chunks | Certified by height |
| Control connections | Frames | Follow a marker; see below |

## State

| Thread | State | At an entry |
|---|---|---|
| `control` | Consensus, with its mutes, limiters and timers | Replaced. It inherits the handover height, the back-off, the ledger clock, the peers' presence and **[only recent lost peers](bugs/bug-old-lost-peer-delays-change.md)** |
| | Send limits, receive budgets, barriers, approvals, the mesh's timeouts | Renewed |
| | The targets of rate control | **[Δ is an argument of each update](bugs/bug-rate-control-keeps-old-delta.md)** |
| | Whether finality is restored | Cleared, **and also at a resumption**. The boundary block usually cleared it before; no run has shown the difference, and it has no test |
| `control-connect`, `bulk-connect` | Peers, **the handshake timeout and the published addresses** | The thread restarts if they differ |
| `wal` | The estimate of a record's size | Kept. It only scales a bound of 256 MiB, by at most the growth of the committee |
| `bulk` | Unordered batches, the router, acknowledged heights | Truncated at the replacement of a key, in any skipped epoch too |
| | Bans of senders, subscribers, deferred reports | Cleared |
| | The ban of a forger | **Applies to one key** |
| | Sources, windows, disk shares, quotas, the wake interval | Renewed |
| `batch-check` | The committee | Read for each round |
| `chain`, `chain-server`, `transfer` | Sources, the committee, the length of a chunk | Renewed |
| `executor` | Rules and members | Those of the block's height |
| `certifier` | Signers, sources, **the broadcast interval, and a timeout that ignored `min_delta_ms`** | Renewed. The last two affect only speed, and have no test |
| `collector`, `witness` | Recipients, quotas, certificates | Renewed |
| `freshness` | The lease, the prover and the witness | Renewed. A longer lease applies only to later proofs. **[A lost first round is repeated](bugs/bug-lease-renewal-after-restart.md)** |
| `api-N`, `api-monitor`, `commits` | TLS key, credentials, quotas, admission, sealed batches | Renewed |
| | The share of file descriptors | Kept. A new member takes a few of a reserve of 1,024 |
| `ingress` | The default batch interval | **Read for each batch.** It affects only speed, above 45 members, and has no test |
| Any | The cache of batches | Those of a replaced key are evicted |
| `handover`, `readiness`, `change-poller`, `operator` | None | They read the membership each time |

The node simulator's `stalled-thread` stalls each of twelve threads across a suspension, the replacement of a key and a resumption. 168 seeds found nothing further.

## Frames of a later epoch

A validator keeps the frames of a peer that has entered the next epoch, up to a limit. In 0.6.0 a peer above that limit counted as one whose messages were lost, and a late entry waited 66 s for it.
So [a false marker stopped the network](bugs/bug-false-epoch-marker-halts-change.md).

| Option | Result |
|---|---|
| Accept only the next epoch's marker, and reset the state | The liar uses that marker |
| Count only frames since the lock on the boundary | The liar floods from then on. Any entry 26Δ late still waits, and so does a validator whose start-up the liar did not answer |
| Close the connection, so that the peer sends its state again | That loses the frames in transit, and a stalled peer looks like a liar that stays away |
| Keep everything for B + S | Hundreds of megabytes per peer |
| **Keep a summary** | Chosen. It deletes the wait, and the closing of the connection |

The proofs need only three things of a correct peer: its highest lock, its view, and for each round in which this validator votes, its echo. The summary has the first two and the highest echo,
and the validator skips the rounds up to that. [docs/epochs.md](../docs/epochs.md#proofs) has the argument. The model checker has no epochs, so only unit tests cover it.

## Signing from a state that is not there yet

| Statement | What it waits for |
|---|---|
| A block's entries in a feed | **[The executed height](bugs/bug-replaying-witness-signs-empty-feed.md)**, instead of that of the index |
| A range of a feed | The certified height, which a restart resets to the snapshot. A gap in the index is an error |
| An absent account or an unused claim | The same, restored finality, and an index without a gap |
| Results and states | The own execution. A gap in the index of ids stops it until the rebuild or the certified outcomes |
| The results of a boundary, and the first commit vote | The whole log (E4, E5) |
| A read index | The end of any start-up or recovery |
| A rebuilt run of the feed index | The certified results of its blocks, so the ledger has their accounts |
| A balance sample | Those above the snapshot are dropped at a start, and a missing one is no answer |
| Any answer to a client | A lease that covers the certified height |
