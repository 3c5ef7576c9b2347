# A review of the bulk plane

A model that wrote none of the code reviewed the lanes, flow control, header sync, certification and their threads. It assumed at most f Byzantine
validators, any configured follower, and default settings. Reproductions use the real lanes machine in virtual time, with an instant disk. **No attack was run
against real processes.** Each fixed finding has a test that failed first: `crates/lanes/tests/amplification.rs`, and `server.rs` for finding 5.

## Reproduced and fixed

| # | Severity | Attack | Before | Fix |
|---|---|---|---|---|
| 1 | Critical | Withheld empty batches, then false reports of lag | An honest lane stopped: 6.4 s of its payments ordered in 14 s | Assembly corrects the estimate |
| 2 | High | One owner makes a validator need an ancestor that it refuses | 55 MB/s of honest traffic without end; honest sources at 880 times their cost | Such an ancestor is not requested |
| 3 | Medium | One owner withholds a run of 900 empty batches | Assembly after 3.3 s at a round trip of 80 ms; now under 1.4 s | A range is sized in bytes |
| 4 | Medium | 31 near peers report every block and never answer | Assembly after 3.2 s; now under 1.2 s | After two reporters, each timeout doubles the sources |
| 5 | Medium | One follower asks for batches of 1 MiB without pause | A validator got 2 batches of a range in 500 ms; now all 32 | One read per peer while the budget is low |
| 6 | Medium | An owner has an invalid branch served by an honest validator | That validator at 1,013 times its cost | Only an invalid *ordered* batch is penalized |
| 7 | Low | A peer's copy reaches a relay before the owner's | The relay forwarded nothing | The owner's copy is relayed even as a duplicate |
| 8 | Medium | None: a follower under ordinary load | One window entry leaked per batch | A follower keeps no windows |

**1.** An ordered batch that a validator lacks counts as 1 MiB. When its block was released under a rate limit, that estimate became a debt which nothing corrected.
2,000 batches of 146 bytes made 2 GB: 23 s of the quorum's limit, and 9 minutes of the other. Byzantine validators first reported the blocks, so that they
were released while absent, and then reported lag, so that every release needed those limits. The same estimate erased a hot lane's share of the windows, and
batches that were absent at their release escaped the accounting of the disk. Shares and disk use now come from assembled blocks, whose sizes are exact.

**2.** There were two ways to make the refusal: four branches at the ancestor's height, or an invalid batch through every relay, which bans them all for that lane.
The refused answer then counted as a timeout of the honest source, in the table that header sync and certification share.

**5.** A read is charged when it ends. With one token left, a peer started 32 reads, and everyone waited 270 ms for that debt to be repaid.

**6.** A validator skips the transactions of a batch at a height that it knows to be finalized, and a `Delegated` message makes it pass that batch on. A receiver that
learns of the finality later does check them.

## Reproduced and open: the windows do not bound the backlog

f Byzantine validators report every block, and deliver all that their windows allow to one pair of honest holders. Those then see a quorum, and admit 36% of the link.
The honest validators spread about half of that, and the difference accumulates. This is the load of `false_reports_of_progress_do_not_let_byzantine_lanes_outrun_two_holders`,
run for longer, with links of 25 ms. The table has the longest time from finality to assembly.

| Validators, link | Share on a quorum's word | 10 s | 20 s | 40 s | 80 s |
|---|---|---|---|---|---|
| 32, 2 Gbit/s | 36% | 8.3 s | 14.8 s | 22.1 s | |
| 32, 2 Gbit/s | 12% | 8.3 s | 10.0 s | 10.2 s | |
| 16, 200 Mbit/s | 36% | 8.3 s | 16.6 s | 25.5 s | 42.9 s |
| 16, 200 Mbit/s | 12% | 8.4 s | 11.5 s | 13.6 s | 19.0 s |

The first two runs are not meaningful after 40 s, because the scripted owners stopped being ordered. At 36%, an honest lane got about a quarter of its rate ordered.
About 40% of the answers were duplicates, and each holder sent a batch more than twice.

Fourteen combinations of these changes left the third row between 21 and 29 s at 40 s: no hedging under load, no widening, longer timeouts, one delegation instead of two, no delegation
by a receiver, none at all, and no subscriptions. Charging a window the 4 KiB that serving charges for a tiny batch was kept. It admitted 8,000 instead of 20,000 empty batches
per lane in 20 s, and did not shorten the delay.

A holder cannot tell this attack from f false reports of lag. So a lower share would let an eighth of the validators cap the ledger below its rate, and it was not lowered.
A remedy has to spread a withheld batch without duplicates, for example as erasure-coded pieces that the holders push. That was not built.

## Reasoned only, and not changed

- Each Byzantine lane can keep 128 MiB of valid batches that no block orders. Every start verifies them again: about 40 s for 31 lanes. As 8,192 empty batches per lane, they add 6.6 MB to each checkpoint.
- A chain of small batches whose first one arrives last is held at once. The burst queues ahead of honest batches on the control thread, which handles it in time slices.
- A `Delegated` message that nobody asked for makes its receiver serve the batch to every validator that it names, within the serving budget.
- A forged answer to a fetch restarts that search, once per sender, lane and ban.
- The bulk mesh has no receive limit, so a peer that ignores its grant can fill a downlink, as any flood can.

## Checked and found sound

| What | How |
|---|---|
| Panics and lost needs in the lanes | `random_messages.rs` with 2,000 seeds: forks, forgeries, unknown lanes and heights up to 2^64 - 1. Every block was assembled. The test keeps 20 seeds |
| Batches stored before their verdict | By reading. One is neither held, served nor indexed before the verdict. A restart checks it, unless its height is decided. The cache compares ids. An invalid transaction ends early storing for the lane |
| The skipped signature check | By reading. It applies only at decided heights, where only the ordered digest is executed, and a block orders only heights that a holder checked |
| Paths to a halt | By reading. Each needs a verified quorum on another hash than the stored one, a header that a stored child proves, or the node's own consensus |
| Header sync and certification | By reading. Answers count only if requested, sizes and heights are checked before any arithmetic, and only a verified quorum causes a divergence |
| Queues | By reading. Peers' frames fill at most half of the chain and execution queues, the pipeline's admission is far below its capacity, and each frame costs part of a poll |
| Abandoned bytes and quotas of an honest lane | By reading. Only the owner's signed branches count, and replays at assembled heights are refused |
