# Fetching what an owner did not deliver

## Problem

A block is ordered once a quorum holds its batches, and 31 of that quorum may lie. Execution needs every batch of every
block, in order, so one late batch delays the settlement of everything after it. Fetching too early is as bad: at
finality a quarter of the copies are still in flight, and a member on a 3 s link would receive the whole log twice.

## Choices

- **Wait one median round trip, not a constant.** The median over peers follows the node's own links, so the same rule
  waits 110 ms on a normal member and 4 s on a slow one, and a lying minority cannot move it far.
- **Fetch by range, tip first.** Each batch then matches a digest that is already known. Fetching parent by parent would
  take 15 round trips for one lane of a 300 ms block.
- **Branch on failure only for recent blocks.** Doubling on every timeout would turn congestion into 32 copies of
  everything. Catch-up asks one peer at a time.
- **Ask three peers for an ancestor, not all.** A liar can sign batches whose parents do not exist. Unlimited, 31 such
  owners would cause some 60,000 requests a second per validator and raise every honest source's penalty alike.

## What was wrong at first

The simulator and the protocol review found five liveness faults here; `simulator.md` and `protocol-review.md` have them.
Two more showed on 64 hosts with 30 liars:

- Six validators that requested history without pause got the whole serving budget, half of each uplink. Honest
  validators sent 100-200 MB/s for a ledger of 62 MB/s. Classifying requests by age was considered, but a liar can ask
  for recent batches as well. The limit is now on the requester: those that take over 1% of the link share 15% of it.
- The victims of a forking owner had a median assembly time of 210-420 ms, against 80-150 ms for the others. The other
  branch arrived on time, so the lane did not count as late, and they waited a round trip for a batch that was never
  coming. A stored rival now starts the fetch at once.

## Catch-up

16 hosts at 150,000 payments a second of 200 bytes; one validator cut off. One run each.

| Cut off for | Commit | Votes again after | Holds the log after | Peak memory |
|---|---|---|---|---|
| 60 s | `eff904e` | 0.27 s | 11.9 s | 1.3 GiB |
| 600 s | `adf8871` | 0.12 s | 116 s | 1.8 GiB |

Both are at the configured limit: 80% of a 2 Gbit/s link for live and fetched data together.
