# The control transport and its cost

## Problem

With 64 validators, each one exchanges about 5,000 small packets a second in each direction. The
timers that act on them are safety code, and every delay has to be measured.

## Choices

- **One thread with `mio` and `rustls`, no runtime.** A timer may act only after the messages received
  before it. With one `epoll` set, that is a timestamp taken before a poll. With a task per
  connection, no task knows that the others have drained their sockets. It also gives one write per
  peer per iteration, and no wake-up between socket and state machine. The asynchronous variant was
  not built.
- **A full socket is closed at the flush**, with no grace period, since a liar could use any grace to
  delay every wait. A state exchange must then fit into a new socket, so the send buffer is set
  explicitly.
- **Delay is measured on every message**, from an 8-byte timestamp and a clock offset, and not by
  pings. Pings would add packets, and miss the messages that queue behind a burst. The probes that
  give the offset repeat the previous probe's times, so they need no reply and travel with other
  frames.

## Design holes found

- A tick dated after `epoll_wait` returns is unsafe: the thread can be preempted between the two, and
  messages that arrive meanwhile are older than the tick. It is dated before the poll, at the cost of
  one more non-blocking poll per deadline.
- Grants arrive in probes. Honored on the control plane, they would let a peer hold back frames that
  were already reported as flushed. The control plane ignores them.
- A clock offset from the minimum over a sliding window of a few seconds treats a longer one-way queue
  as offset, and then reports half of the delay. The minimum now ages at 200 ppm.
- The chain thread's queue can drop a finalized block. Reporting the highest stored height would then
  let consensus drop that header from its write-ahead log, so the driver remembers refused heights.

## Where the time goes

`workloads/local-64.toml` on a shared, overloaded 32-core machine, one run: a control thread took 0.15
core, the busiest 0.31. Under `perf`, 39% was the kernel (22% `sendmsg`, which on loopback includes the
receive path; 7% `epoll_wait`; 5% `recvfrom`) and about 28% Ed25519 arithmetic. No function of TLS, the
mesh or the state machine exceeded 1%. So the levers are the number of packets and of signatures.

With 8 validators, 23% of control packets and 9% of bulk packets were bare TCP acknowledgements.
Suppressing them takes a `setsockopt` after reads; that was not tried.

## How long acknowledgements wait

`acknowledgement_delay_ms` lets an acknowledgement share a packet with an echo. `workloads/local.toml`
at 4,000 payments a second, three alternating runs of 7 s, at a load average of 50-60:

| Wait | Packets a second per link | Control thread, cores | Commit p50, ms | Worst control delay, ms |
|---|---|---|---|---|
| 0 ms | 87, 94, 155 | 0.124, 0.138, 0.127 | 126, 107, 150 | 18, 11, 34 |
| 5 ms | 154, 174, 80 | 0.103, 0.125, 0.124 | 149, 113, 128 | 28, 16, 23 |
| 25 ms | 62, 66, 161 | 0.102, 0.108, 0.119 | 121, 114, 113 | 40, 32, 46 |

Packets were counted at one validator; the counts above 150 are probably runs in which it led. The
commit latencies differ by less than the noise. 25 ms saves about a quarter of the packets but spends
half of Δ on purpose, so the default is 5 ms.

## Congestion control

BBR against CUBIC with 4 validators on loopback, one run each: commit p99 69 against 68 ms. That says
nothing about links with delay, which this kernel cannot emulate, so the system's default stays.
