# Feeds beside lagging validators, and the cost of a client

All runs are on one busy machine, with the links of `main`, Δ = 100 ms and `pace_api`. **Nothing here was timed on separate hosts.** Latencies are in ms, without the first 5 s.

## A feed's reader stayed with a lagging node

On 64 hosts a member's feed lagged 10,011 at p99, and about a sixth of the validators were seconds behind. A reader accepted pages of up to 2 s of age. It then moved to a random node, and waited 2 s more if that one was behind too.

The age of a page cannot tell a lagging node from a slow network, a slow link or a skewed clock. So it only starts a second stream, which replaces the first if it delivers entries at least 75 ms sooner. Both streams' pages are verified as before.

| Scenario | p99 of | Before | After |
|---|---|---|---|
| `local-feeds` with 12 validators at 4,000 a second. One has slow links, and two get 1.2 and 4 s of bulk delay | Members' feeds | 2,656; 1,628; 1,891 | 131; 285; 125 |
| | Accounts' feeds | 2,466; 2,228; 2,255 | 229; 403; 223 |
| `local-instant` at 2,500 a second, with those faults | Final status | 2,630; 4,268; 2,497 | 498; 507; 445 |
| A feed of 25,000 entries a second, whose node gets 2.5 s of bulk delay | Its lag | 4,219 | 727 |
| The same, whose node loses 60% of its CPU time | Its lag | 2,927 | 506 |
| Of 12 validators one is killed, one paused, two lie and two have slow links | Members' feeds | 2,251 | 2,060 |
| The same, once a failed stream is replaced by a stream instead of a single page | | | 121; 209 |
| No fault | Members' feeds | 98 | 134 |

The last row is one pair, in which the payers' receipts also differed, by 66 to 92.

Rejected on paper:

- **A lower limit of age.** Every reader would move at each view change, and each move restarts the node's limit on reads.
- **Two streams at all times.** Each costs a signature per validator and block.
- **Asking nodes for their height.** A liar would attract the readers.

A reader whose nodes are all late, or whose feed has a few entries a second, now opens a needless stream about every 3 s.

## The first pages of a feed

`vatrena feed` read 20,000 entries from four validators with `bulk_mbit_s = 25` in 22.2, 22.3 and 18.7 s. An [earlier run](feed-streams.md) took 12 s, probably because a reader did not yet leave a node after 2, 4 and 8 s without reaching the head.
A read up to the present now streams its backlog, which shortens the proofs from 20 to 12 MB in all, and takes 14.2, 14.4 and 14.2 s. Its last page is still a single call with a current height.

The bytes need 4.5 s. The rest is the growth of each node's limit from 5%, which protects Δ, and the moves, which bound the time that a faulty node can hold a reader. Neither was weakened.

## The load generator

In one healthy [run on hosts](speed-of-0.7.0.md), the whole slowest 1% came from a load host with a steal of 55%. A payment passed through a dispatcher thread and six tasks on four workers, and a fifth of the CPU time went into wake-ups.
The client library is unchanged. The runs have one load process and four validators.

| Change | Payments a second | Millicores | Context switches a second | Commit p50 |
|---|---|---|---|---|
| None | 6,250 | 860; 872; 778 | 10,492; 11,840; 11,163 | 78; 89; 88 |
| Each client and its dispatch on one of two threads | | 612; 618; 683 | 1,631; 3,802; 1,665 | 80; 90; 92 |
| That, with three threads | 9,200 | 894; 990 | 8,724; 9,079 | 111; 115 |
| and at most one wake-up per ms and thread | | 793; 786 | 2,968; 2,865 | 113; 113 |

The timer adds 0.7 ms to the measured latency, and the interval up to 1 ms in each direction. A thread that gets no core now stalls its clients, since no other takes its tasks: two runs had such a stall of 0.1 s.

## What failed: fewer wake-ups of the API threads

A validator with 2,300 payments a second on 470 connections takes 110 µs for each, here as on hosts, and wakes about once per payment. These are its `api` threads, with a pause before each wait for the sockets:

| Threads | Pause | Millicores | Wake-ups a second |
|---|---|---|---|
| 4 | None | 267; 257; 240 | 2,071; 2,327; 2,638 |
| 2 | None | 245; 245 | 2,008; 2,078 |
| 1 | None | 207; 228 | 2,056; 1,975 |
| 4 | 4 ms | 227 | 1,234 |
| 1 | 2 ms | 188 | 608 |
| 1 | 4 ms | 178 | 398 |

So even a sixth of the wake-ups saves only 0.07 cores, and needs one thread, which a busy member exceeds. The pause also delays every read and handshake. It is the design of 77782b2d, and was dropped again.

Of the rest, 45% is in the kernel, for [five segments](client-transport.md) per payment. HTTP/2, TLS and the API's own code have about a tenth each, and no function of theirs has over 2%. In the client's hottest function, the samples are on first accesses to a connection's state.
Fewer connections or fewer layers would help, and both change the interface.

## Failover

It is unchanged. Without the one load host, the healthy run's slowest 1% began at 252 ms, of which failover took 10. With 31 lying, the median load host's p99 was 415 to 584 in the sampled seconds from 16 to 28, after a late start's backlog had drained.
Payments that meet two censors at an attack's onset need more copies in the first hedge, which [exceeded the bound on duplicates](failover-under-attack.md).
