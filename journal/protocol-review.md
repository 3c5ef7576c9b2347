# Review of the protocol against the code

A model-labelled review, by reading: `docs/protocol.md`, `docs/lanes.md` and `docs/api.md` against `types`,
`consensus`, `lanes`, `ledger`, `storage`, `network`, `client`, the node, and the payment commands. The questions: can a
liar cause a fork, a false or older client result, a double payment, a panic or unbounded growth, and is anything
acknowledged before its sync?

## Fixed

**1. Liars could push honest links beyond Δ.** By reasoning; no fork was produced. A receiver read each peer at
350 KB/s and delayed the excess, while its timers ran. The limit was sized for normal traffic, but liars control much of
what one honest validator sends another:

| Cause | Computed rate on one honest link, n = 64 |
|---|---|
| A leader withholds headers, so the receiver fetches them at the 32 per Δ that a peer served | 1,850 KB/s |
| 31 owners complain every 4Δ, and everyone forwards to the leader | 370 KB/s |
| A leader ignores `block_interval`; nothing limited the rate of echoes | One per round, up to W per round trip |

Echoes and locks queue behind that traffic, which breaks the premise of Lemmas 1 and 3. The simulator has no receive
limit, so it could not find this.

| Option | Problem |
|---|---|
| Suspend timers while any peer is throttled | One flooding liar stops every vote on a timer |
| Credit a peer for each request sent to it | Does not cover echoes or complaints |
| Raise the limit alone | The echo rate has no bound to raise it to, and a flood gets more frames |
| Bound acceptances and header answers, then raise the byte limit and the charge per frame together (chosen) | A flood gets four times the bytes, and about 1.3 times the frames |

Test: `a_leader_cannot_raise_the_echo_rate_above_three_per_block_interval`. No test covers the byte budget itself.

**2. One lying owner could stall execution at other validators.** A relay forwards before it verifies, and its targets
banned it for that lane, including its answers to fetches. The owner could have every honest holder banned, get a batch
ordered, and renew the bans every 10 s. The two roles now have separate bans. Test, which failed before:
`relaying_an_invalid_batch_does_not_ban_the_relay_as_a_source_of_ordered_batches`.

**3. Shards were accepted in every dissemination mode.** With an odd n, q - 1 = f shards restore a batch, which is
attributed to the lane's owner. So liars could have an honest owner banned from its own lane. An owner could also make
every validator forward shards to everyone without a rate limit. Shards are now ignored unless the mode is `erasure`.
Test, which failed before: `shards_are_ignored_unless_erasure_coding_is_configured`.

**4. Invalid batches cost 13 times more than necessary.** The verifier isolated every invalid signature, although one
condemns the batch. A ban starts only with the first verdict, so up to 96 MiB could be queued by then, in front of
every honest lane. For 6,000 invalid signatures of 167-byte transactions (1 MB), on a shared machine, three runs:

| Method | Time |
|---|---|
| Isolate each signature | 404-415 ms |
| Verify the pool, then the batch (chosen) | 31-32 ms |

**5. An anonymous client could exhaust memory.** The code took the 256 KiB HTTP/2 window for the bound on a connection's
buffered requests. tonic 0.14 (`codec/decode.rs`) reserves each declared message in a buffer of the stream and moves the
data there, which reopens the window. hyper's send buffer is per stream too. With 1,024 streams that is 128 MiB of
requests and 256 MiB of responses per connection. Lower limits per connection, added at the same time, do not bound 50,000 connections, and refusing new
buffers at a limit would favor whoever filled it. So all buffers are charged to `api_buffer_mib`, and the largest
connections are closed. Test:
`the_connection_with_the_most_buffers_is_closed_above_the_limit`.

**6. A restart after a failed sync could acknowledge data that was not on disk.** By reasoning, and untested, since it
needs a failing block device. Linux marks the unwritten pages clean and may keep them cached. The restarted process read
them as intact records, and its own sync succeeded. Opening a log now drops the cached pages of its last segment first.

**7. A peer could delay finalized blocks and result signatures.** By reasoning, and untested. Its chain and execution
frames could fill 32 MiB of a queue that also carries local input: half a million tiny frames, and the certifier takes
1,024 per 2 ms. Each peer now gets 400 frames per 100 ms.

**8. A repair could be forgotten.** The batch writer made a checkpoint only once a block had been assembled since
start-up. A node that repaired batches and stopped before that kept the old index entries.
`corrupt_and_missing_segments_are_fetched_again` failed in 2 of 6 runs before the fix, and in 0 of 15 after it.

**9. The protocol page overstated fork detection.** A commit certificate at or below the finalized height is not examined.

## Not fixed

- Admission checks only the signature, against the key inside the transaction. Anyone who reaches `api_listen` can fill
  the permanent log with transactions of unknown payers, or with copies of public ones. Checking the payer at ingress would
  not stop the copies, and legitimate retries are copies too. It needs authenticated clients or fees.
- The limits on invalid signatures and fair shares are per stream, so more connections evade them. One client can also take
  all connections or all log streams of a node.
- Batch verification is first in, first out. An owner that ignores its grant and sends valid minimal transactions delays
  the other lanes.
- With `dissemination = "erasure"`, finding 3 stands. With broadcast votes, the bound of finding 1 is not complete.

## Checked without a finding

- C0-C8 and the lemmas against the state machine, including the order of lock, header and status syncs.
- Receipts, account proofs, the f + 1 rule for absence, expiry, the high-water mark, and reruns of `pay` and `pay-file`.
- A batch is held only after its sync. One stored without transaction signatures can be held after a restart, but only
  at a lane height that is already finalized, so it is never ordered.
- The TLS verifiers pin the key and verify the handshake signature under it, with resumption off. That signature's input
  starts with 64 spaces, which no signing domain does.
- Single and batch verification both follow ZIP-215 in the sources of both backends. They reject an empty batch, and the
  wrapper never passes one.
- Files are synced before their rename, and the directory after it. The exception is a run of the sequence index, whose
  loss leaves a gap that is rebuilt.
