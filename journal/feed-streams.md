# Feeds that keep up

## The problem

On 64 hosts, a member's feed was 12.6 s behind after 15 s, and the lag grew. Loopback runs hid it, since they skip the pacing of the API.
Two causes reinforced each other. A reader had one page in flight, so the link idled while the node collected signatures and while the client verified.
And the limit on reads was 1.15 times the rate that was delivered over 500 ms, so a reader that used under 87% of it never raised it.

## Each change's gain

Four validators, 40,000 payments a second of 512 bytes, eight feeds, the links of `main` and `pace_api`. One run each, on a shared machine, so the payers' receipts are given for comparison.
Lags are in ms behind the block's timestamp, without the first 5 s.

| Change, each added to the previous | Load average | Members' feeds, p50 / p99 | Receipts, p99 |
|---|---|---|---|
| None | 155 | 9,513 behind at the end, with half of the entries | |
| A stream with 8 pages in progress, and proofs without their shared ends | 148 | 309 / 828 | 488 |
| Bursts of 200 ms and the link's other traffic raise the limit | 79 | 109 / 229 | 163 |

One member with 60,000 entries a second, in one stream:

| Change | Load average | p50 / p99 | Receipts, p99 |
|---|---|---|---|
| The two above | 103 | 4,526 / 4,891 | 514 |
| The growth of the limit does not restart when it reaches its bound | 63 | 113 / 189 | 98 |

The load differs between the rows, so they overstate each gain. The log of the first row shows the cause, though: the sender reached only 70 to 85% of its limit on the busy machine, the limit hit its bound
every few updates, and each time its growth began again at 0.4% per update. It took 16 s to reach 26% of the link.
In the fluid model, which has no noise, a reader that is busy half of the time got 2.5% of the link before and gets over 30% now, and a steady 10% beside the ledger may burst to over 16% instead of 11.5%.

The stream and the shorter proofs were not measured apart. By their encoding, an entry of a dense feed shrinks from about 1,030 to about 620 bytes.
[The last section](#figures) has the figures from a quiet machine. There, the version before all of these changes had a p99 of 8,069, 7,676 and 7,610 ms in the first workload, alternating with 111, 125 and 111 ms.
In the one run of four partitions that had a p99 of 405 ms, the virtual machine waited for its host twenty times as long as in the others.

With real queues (`scripts/shared-queue-ledger.sh`, links of 200 Mbit/s, a member with 5,800 entries a second), three alternating runs had a p99 of 5,095, 4,903 and 4,981 ms before, and 52, 50 and 52 ms after.
No control message missed Δ, also with `bulk_mbit_s` overstated fourfold, and with 64 log readers on such links.

## The limit on reads

| Option | Result |
|---|---|
| Raise the limit whenever answers wait for it | Rejected on paper. Bursts of 30 ms always wait and never show a queue, so a client could earn 85% of a link that has a quarter of that, and then flood it. The queue would exceed Δ, which is a safety fault |
| Count a burst of 200 ms that no queue has followed | Chosen. `intermittent_reads_do_not_earn_a_limit_that_the_link_lacks` keeps the queue of a later flood below the old bound of 70 ms |
| Measure the overshoot of 15% on all traffic of the link | Chosen. Only the total determines a queue, and beside the ledger it quadruples a feed's headroom |

## What failed

**Hedging streams.** The first version opened a stream at each node that it asked. On a link of 100 to 400 KB/s, the abandoned streams had filled the socket buffers, and no page arrived within 30 s.
Now only single pages are hedged, as before, and a stream opens after one of the full size has arrived in time. A slow link never streams.

**The high-water mark.** A stream is always behind its client's own receipts, so refusing older pages would close it at every payment. Rust returns such a page as not being at the head.
Python's reader has no concurrent calls, so it joins pages until it reaches the mark.

## Partitions

Validators check a page against their index alone, so the index must know each entry's partition.

| Key | Why not |
|---|---|
| The member's account | A bank with one settlement account could not split its feed |
| The payment's transaction id, for every entry | Two more bytes per posting, and a rebuild of the whole index at the upgrade: 7 hours per day of log at the full rate |
| All positions in every page, each with its key | One certificate would serve all partitions, but each reader's traffic would grow with the whole feed |
| **The position; for a reservation its transaction id; for a follow-up its original's key** | Chosen. Only operations of protocol version 2 store a key, behind a byte that no old run contains. Old runs stay valid, and plain payments cost nothing |

A payee's acceptance names only an id of the payment, so it cannot have the payment's key. Its resolution has the result.
A signer can grind reservations into one partition, so the search of another one is bounded in postings, and not only in results.

## The reader's CPU time

A reader of 4,600 entries a second takes 16 µs per entry, of which about 60% are signatures: the payer's, and 66 per block on two certificates. The payer's signature is not part of a transaction's id, so without that
check a node could deliver a receipt that fails offline. `main-feeds` has 370,000 entries a second, so its readers need 6 quiet cores. A run on 64 hosts with all 80 readers on one host of 4 cores was limited by that host.

A first feed of 20,000 entries on a link of 25 Mbit/s took 12.3 s with `vatrena feed`, against 14.4 s with 0.5.0, and 0.6 s against 1.3 s without pacing. A read up to the present still has one page in flight.
Python read it in 0.74 s with single calls and in 0.48 s as a stream. One run each.

## Figures

The lag runs from a block's timestamp to the reader's verification. These are three runs of 15 s each on an idle 32-core AMD EPYC virtual machine, with four validators, the links of `main` and the paced API.
They omit the first 5 s, in which the limit on reads still grows, and the p99 of a large feed reaches 0.75 s.

| Feed | Lag p50, ms | Lag p99, ms | Command |
|---|---|---|---|
| A member with 60,000 entries a second | 101, 98, 95 | 176, 120, 120 | `vatrena-bench run workloads/large-member-feed.toml` |
| The same in four partitions | 118, 88, 89 | 405, 108, 108 | With `--with 'traffic.feed_partitions=[4]'` |
| Four members, at 40,000 payments a second | 93, 93, 93 | 111, 125, 111 | With `--rate 40000 --with clients=192 --with traffic.feed_readers=8`, and both Zipf exponents at 1.0 |
| The four busiest accounts, in those runs | 140, 141, 140 | 170, 178, 167 | |

A reader takes about 16 µs of CPU time per entry. One whose node stalls moves to another after 2 s. The remaining figures precede version 0.6.0, and are from an oversubscribed machine.

| Measure | Result | Command |
|---|---|---|
| An absence | p50 about 100 ms | `vatrena-bench run workloads/local-feeds.toml --validators 8 --rate 5000 --with traffic.feed_readers=8 --with 'network.slow=[]'` |
| The index, per payment | 8 bytes, written three times at most; 55 ns on the executor, and 0.6 µs on other threads | `cargo run --release -p vatrena-bench --example feed_index -- DIRECTORY 100` |
| Finding an account's 164 entries among 100 million, uncached | 46 ms | The same |
| Rebuilding the index | 530,000 payments a second | |
| Python | 28 µs per entry, or 87 µs with its transaction decoded | |
