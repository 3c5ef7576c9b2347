# Review of state transfer

A model that had written none of it reviewed [state transfer](state-transfer.md), and then the [packed chunks and the paced wake-ups](packets-and-wake-ups.md).
The adversary has up to f sources, and in two cases the retired keys of an earlier epoch. No way was found to settle an id twice or to store a false outcome.

## Findings

| # | Fault | How it was shown | Fix |
|---|---|---|---|
| 1 | An added member that lost its disk marked the empty one as complete. Its genesis file has it suspended, so it learned of its resumption again, and the node confirmed a first start by itself | Processes | Only `member join` confirms it. After epoch 0, that mark does not prevent a transfer |
| 2 | A source could strip the state certificate from an old record. The node kept that record, and served it. No one signs an old state again, so a network of such copies could not be replayed | Reading; the author had named it | The fetcher derives from the log whether the block is a checkpoint |
| 3 | A record above the frame limit (4 MiB, not 2) was dropped by its sender. That stopped the backfill, execution with an incomplete index, and the repair of a corrupt record | Reading; the author had named it | Parts of 1 MiB, in which each batch has its path to the certified root |
| 4 | Retired keys could certify a state for a block of the current epoch: the statement's height selected the committee, and was not compared with the header's | State machine | The statement must be that of the header |
| 5 | One source could supply a state of an earlier epoch if no snapshot had a majority. Retired keys can forge one. And a true checkpoint between an approval and its boundary lacks the approved change, so the node would stop at the boundary after every restart | State machine, for the choice | Such a state needs a majority of the sources |
| 6 | A source that sent one account per answer kept a follower from its honest upstream | State machine | An attempt has a time limit, which doubles per failure. The sources that failed least go first |
| 7 | With one source that had no snapshot, and one that withheld its own, the download never ended | State machine | After three failures the node executes from height 1 |
| 8 | The pause between wake-ups ignored Δ: 1 ms with 64 validators, also at Δ = 1 ms | Reading | At most Δ/16 |

Each has a regression test. The repair of corrupt records had a fetcher of its own, with faults 2 and 3. It is deleted, and repairs use the transfer's.
Its test now drives that one, with the same damage and the same lying peer.

For 3, byte ranges of the record were rejected: the signers of a certificate differ between sources, so one source would have to supply all ranges, and
its lie would show only at the end. The paths make a record of single payments 12 times larger, but only above 1 MiB.

For 2, checking the records in order as the gap shrinks would have left out repairs. The checkpoint rule needs only the earlier blocks of one window, and a property test
compares that form with the schedule.

## What held

- `verify_accounts`: a run of accounts that is no subtree has a sibling of another level, or ends beyond the certified leaf count.
- `replay_batch` takes only `id_used` from a record that is verified against the certificate and the batches. It computes every other outcome, and a difference stops the node.
- A transferred node that loses its snapshots or `batches/gap` completes its log, and passes the audit. Two of three validators that transfer in turn
  rebuild their indexes, and then refuse an old id without the third. Both are tests now.
- The order of the writes around `batches/gap` was read, not tested with power loss: the snapshot and the header are synced before the gap opens, and batches, index,
  headers and records before it shrinks. A crash between creating `batches/` and writing the gap costs a replay.
- Serving is charged to the uplink's budget, with four waiting requests per peer and one replaced snapshot.
- A packed chunk expands by less than a factor of two, and never beyond its frame's declared length. The fuzzer's frames were limited to 1,000 bytes, so it had never seen a continuation
  chunk. It now has larger frames, a packed seed, and a round trip through the encoder. 454,000 inputs in 90 s found nothing.

## Open

- A source reads a large record whole for each part, and the budget charges only the answer.
- With more than n - q incomplete indexes, payments with ids are committed, but not settled until enough backfills end. Such a network has more than f faulty validators.
