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

**Open.**
- A change of validator still costs a slow start. Reading from both until the new one has caught up would remove it, at twice the traffic.
- The first runs on 64 hosts with stripes showed no gain: readers got about 28 MB/s each, with 0.1 core. They shared six load hosts
  whose tunnels were saturated by the payments' packets, where even a lookup took 36 to 120 ms on average. The host role `readers`
  separates them, but has not run on hosts. Sharing 24 load hosts, the readers were 3.3 to 4 s behind at p50 in runs of 15 s, so they
  do not keep up there yet.
- All stripes come from one validator, whose uplink then carries the whole log once more. Stripes from different validators would
  spread that and could be replaced one at a time, but a member would then read mostly from other members' nodes.
