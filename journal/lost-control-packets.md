# Control messages under packet loss

## Problem

At 0.5% loss, 8 to 14 of 64 validators missed Δ in every second, and each counts toward the 31 faults. TCP detects a loss only by a later segment or a timer, needs a round trip to replace it, and holds back everything behind it. If the replacement is lost too, that exceeds Δ at a round trip of 30 ms.

## Options

| Design | Result |
|---|---|
| A shorter `rto_min` | No gain in 0.7.0 |
| Datagrams alone | A stalled sender repeats nothing, which breaks S1 |
| Two TCP connections in turn, each write repeating the unacknowledged frames | **Not built.** Each connection would carry a write every 30 to 50 ms, so nearly every segment would need its own acknowledgement. Most bytes would be sent twice even without loss. The barrier, the budget, S4's closures and Lemma 7 would all have to cover two sockets |
| **Datagrams that repeat the TCP stream** | Built. It is below TLS, so no frame has a sequence number, and no proof changes |

Each connection has its own connected UDP socket, so that a peer's flood fills only its own buffer.

## When to repeat

Acknowledgements are delayed by up to 40 ms, so a repetition is either late or often needless. A link therefore has two timeouts, and selects the short one for 30 s after a loss. A retransmission counts as a loss only if the peer has not reported it as a duplicate.

`scripts/lossy-network.sh workloads/lossy-control.toml` has 16 validators and Δ = 100 ms. These are single runs on a busy machine, with the control packets of a validator in a second:

| Loss; round trip | Timeout of a lossy link | Over Δ, of about 343,000 | Longest, ms | Segments: data + acknowledgements | Datagrams; useful ones |
|---|---|---|---|---|---|
| 1%; 30 ms | No datagrams | 102 | 330 | 914 + 107 | |
| | The shortest round trip + 5 ms | 0 | 99 | 931 + 101 | 364; 9 |
| | **The usual time of an acknowledgement** | 0 | 98 | 913 + 322 | 117; 9 |
| 1%; 12 ms | The shortest round trip + 5 ms, at least 20 | 0 | 74 | 1,102 + 95 | 459; 7 |
| | **The usual time of an acknowledgement** | 1 | 108 | 1,106 + 427 | 73; 6 |
| None; 30 ms | | 0 | 86 | 914 + 114 | 1; 0 |

The chosen rows also acknowledge each read on a lossy link, as 0.7.0 did on every link, since its congestion window can be as small as two segments.

Further runs at 1% and 30 ms had 2, 0 and 9 late messages with 16 validators. With 24 they had 6, 11, 10 and 6 of 745,000, and at most 3 untimely validators in the first two, against 330 and 263 messages and up to 10 validators with `tcp_only_control`. The commit p50 was 172 to 181 ms against 170 and 172.
The machine was shared. One more run with 24 had 1,433 late messages, and one with 32 overloaded it, so **larger committees at an MTU of 1500 are not measured.** Two runs had a p99 of 786 and 1,371 ms although no control message took over 180; the cause was not found.

**What failed on hosts.** The first timeout ran on 64 hosts at 0.5% loss. The untimely validators fell from 8-16 a second to 3-12, while five hosts had a steal over 30%. But each validator sent 2,231 datagrams a second for 34 repairs, the p50 rose from 197 to 206 ms,
and two hosts with a steal of 53% received 51 and 58% of their messages late, against at most 18% with 0.7.0. Such a host acknowledges late, so it got most writes several times. Hence the second timeout, and no datagrams at all on a link whose acknowledgements are usually over 60 ms late.

## What a peer can cost

A review found two costs outside the budgets, and both have tests now.

- A peer that withheld its acknowledgements got 4.9 MB of datagrams for 1.3 MB of frames, at the priority of control messages. Each peer now gets at most 128 KiB a second.
- Segments that repeated a datagram were read at no charge. They now count toward the limit on that peer's datagrams.

## Open

- A lossy link with a round trip near Δ repeats every write. The leader of 64 then exceeds the limit of 128 KiB, and some of its writes have only TCP.
- The first loss on a link gets the long timeout, which is too late for Δ = 100 ms from a round trip of about 30 ms on.
- Nothing shows that a firewall drops the datagrams, except late messages on a link that is reported as lossy.
