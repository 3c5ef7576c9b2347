# Why readers of the whole log fell behind

**Problem.** On 64 hosts at 150,000 payments a second, 77 MB/s, the benchmark's readers were 2 to 24 s behind and falling back. On one
machine they kept up. Prefetching on the server had changed nothing (`many-hosts.md`).

**Cause.** One TCP connection has about 3 MB in flight: the kernel's send buffer and the HTTP/2 stream window are both 4 MiB. At a
round trip of 40 ms that is just the rate of the log. The benchmark's readers also change validator every 2 s. Each change paid for
handshakes and a slow start (30 MB in the first 2 s, by `ss -ti`) and discarded what was buffered, so a reader never recovered.

**Reproduction.** Three validators on one busy machine, 4,800 payments of 16 kB a second for 12 s, one reader. A TUN device delayed only
the API ports, so real TCP saw the round trip. Lag in ms, p50 / p99, one run each:

| Round trip | One connection | Eight stripes, connected before the change |
|---|---|---|
| Loopback | 28 / 35 | Not run |
| 10 ms | 45 / 2,292 | 68 / 644 |
| 40 ms, data on tmpfs | 6,210 / 6,988 | 988 / 2,642 |

Stripes and early connecting were not measured apart. At 80 ms, and at 40 ms with peer traffic in the same device, the delaying program
was itself overloaded: 10,740 against 5,116 and 6,726 against 3,058 at p50.

**Wrong guess.** That hashing limits a reader. At 120,000 small payments a second on loopback one reader kept the pace of assembly.

**Decision.** After its first large block a reader stripes batches over eight connections to one validator. It needs no extra task,
since it takes batches from the streams in block order. A larger HTTP/2 window alone would not help, because the send buffer is a
system limit that a node cannot raise. Ranges of heights per connection would need an end height, and would not help a reader at the head.

## Stripes from many nodes

**Problem.** With eight stripes, a reader on a host of its own was still 12 s behind after 25 s. Those hosts carry about 150 MB/s each way, and a
validator sends 85 MB/s to its peers and clients. The remaining 65 MB/s are less than the log, however many connections share them.

**Reproduction.** Eight validators in a network namespace, one of them 1 to 3 s away, and a log of 24 MB/s for 10 s. `tc` capped what each validator's API
port sends at 20 MB/s. Lag in ms, p50 / p99, in alternating runs on an overloaded machine:

| | First | Second | Third |
|---|---|---|---|
| Eight stripes from one validator | 3,191 / 5,362 | 2,816 / 5,591 | 3,473 / 5,280 |
| Sixteen stripes over all validators | 809 / 1,959 | 37 / 218 | 23 / 145 |

In the first run of the new reader the machine starved the validators too: a commit took 2.6 s at p50. A reader takes 0.11 cores for 15 MB/s of the
usual payments, so about 0.6 for the whole rate.

**Decision.** Each stripe is a stream with its own headers, task and node. Twelve readers then cost a validator 15 MB/s on average.

- A block is as late as its last stripe, so a stripe that is a quarter of the stall timeout behind the median gets a second source. The first one stays
  until the second has delivered. Replacing it at once would never finish a large batch on a slow link.
- A validator that is steadily 1 s behind delivers at the pace of the blocks, so no timeout of its own stream finds it. Only the other stripes' arrival
  times do, which is why each task reads ahead.
- A lane's batches cross stripes. They are checked from the tip backwards, so a mismatch names the node that lied.
- The headers on every stripe add about 2% of traffic. They save a special case for the stream that has them.

**Wrong guess.** That a replacement should go to the node with the fewest stripes. That is the one that was just left: with 9 of 20 nodes stalled, the reader
never finished. It now avoids the nodes that it has most recently left, up to half of all.

**Open.** This has not run on hosts. Small blocks come from one node, which is left only when it stalls or keeps falling behind.
