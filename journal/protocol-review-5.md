# Review of overlapping polls, the receive buffer and the clocks

A model that wrote none of them read the changes since 0.3.0 against [the rules and proofs](../docs/protocol.md), and attacked them with at most f Byzantine validators.
It found no fork, and two halts with one cause. Committee changes were not its subject.

## Answers that arrive after their poll was discarded

Byzantine validators can answer probes and vote at once, which keeps the hop allowance h at 16 ms, and withhold only their attestations. Every quorum of attestations then
needs the distant honest validators. A deadline that is too short normally ends in a blame, and so in a back-off. These two ended in nothing: blocks went on, without payments.

Five real state machines, two of them Byzantine, with default parameters, in virtual time (`crates/consensus/tests/cluster/late_answers.rs`):

| Who discarded its poll | After | Δ, honest hop | As reviewed | Now |
|---|---|---|---|---|
| An owner under a censoring leader | max(106 ms, 2.5h) | 100 ms, 55 to 95 ms | No complaint and no blame in 20 s | Replaced after 660 to 780 ms |
| An honest leader, and the owner too | Nine later polls, 225 ms | 200 ms, 120 to 190 ms | No payment and no blame in 30 s | No leader change; commits within 650 ms at 190 ms |

The owner's rule is in 0.3.0 too. Overlapping polls made the leader's worse, since it used to keep eight polls of at least 2h each. Theorem 5 did not cover either, because it assumes that g covers the delay.

| Option | Verdict |
|---|---|
| Raise h when a poll fails | Byzantine owners can make polls fail, and so would inflate every deadline |
| Wait 2Δ before the next poll | A false acknowledgement would cost that much per attempt |
| Keep every poll for 3Δ, and poll as often as before (chosen) | No message more, and no wait longer |

With the Byzantine validators also blaming every term, and helping to commit only round 0, the longest of about 3,000 commits took 826 ms at Δ = 100 ms and hops of 95 ms.

No seed had found this, because no delay profile put the Byzantine validators near everyone. One does now, in a test that fails without the fix. Generated scenarios do not draw it;
those of 3,000 seeds that have a Byzantine validator and at most 16 in all passed with it.

## The receive buffer

**Memory.** A peer above its limit was throttled but never disconnected, and small frames drain slowly. So one transfer kept 16 MiB of kernel memory occupied for good, and 31 peers 496 MiB.
The default of `net.ipv4.tcp_mem` is about a tenth of the memory, above which the kernel drops honest segments too. That effect on a small host is inferred, not reproduced.
A connection is now closed at 2 MiB of throttled or out-of-order input. The out-of-order case has no test, since it needs raw packets. Sockets in a handshake still have the whole buffer, for seconds.

**The charge.** Measured on loopback with segments of 1,460 bytes, one write per frame, and no reader:

| Frame | Kernel memory | Charge | Share of the buffer in use when the window closes |
|---|---|---|---|
| 130 bytes | 0.9 KB | 5.4 KB | 1.00 |
| 1,500 bytes | 2.2 KB | 6.7 KB | 0.97 to 1.00 |
| 4,130 bytes | 4.7 KB | 9.4 KB | 0.95 to 1.00 |

The last column covers buffers of 128 KiB, 6 MiB and, except in the first row, 16 MiB. So three quarters is a safe threshold, and a smaller buffer costs only time.

Lemma 7 claimed that the charge always exceeds the memory. By calculation, a driver that takes a page per packet needs 14 KB for the largest frame, and 1.2 times the charge for the budget's mix of frames.
The margins cover 1.3. They do not cover buffers of 16 KiB per packet, if an honest peer also spends most of its budget. The limits now say so. No network card was measured.

## The wait after a long stall

After a stall of 10Δ or a suspension, peers that hang up cost about 6 s, or 66 s without f + 1 current answers. That was kept.

Suppose that the peers that hung up are honest. They closed their connections to the stalled validator, committed a block with Byzantine help, and then stalled for B, as P8 allows. The remaining
answers can all be Byzantine. The validator sees the same in both cases, so a shorter wait forks; `--remove-rule stall-timeout` shows it.

P9 demands a stated bound, and Theorem 5 omitted this wait. It is now stated there. It counts from the last interruption, so stalls that recur within it prolong it. It also arises with fewer than f Byzantine validators, if several others stall in turn.

## Seed 320023999

The check was wrong. The back-off is documented, and Theorem 4 needs it; 31 Byzantine leaders in a row have a probability below 2^-31. The progress check now excludes only the time by which
a Byzantine leader outlasts an ordinary term, within the documented bound. Each term still uses up its share of the timeout, so endless view changes still fail. The limit on events grows by that time's heartbeats.
The seed now passes, with an outage of 369 s.

## Checked and found sound

| Subject | How |
|---|---|
| Paced wake-ups: an open barrier makes the timeout zero, which skips the pause, and the waits start after the write | Reading |
| Lazy deadlines: echoes, locks and blames are urgent, and a lazy commit vote follows its certificate | Reading |
| A step of the wall clock during a recovery keeps that recovery's awaited peers. A stall between two clock readings cannot inflate the suspended time | Reading |
| Ledger time enters no safety rule; availability uses the wall clock | Reading |
| Overlapping polls stay within the limits of C1.6 and of the polls that a validator keeps | Reading |
| The dedicated leader changes only the choice of relays and of a client's first copy | Reading |

## Seeds

The 100,000 seeds from 510,000,000 pass at 6eb30c0, before these fixes. Of those from 520,000,000, at d0d6c77, two fail, and so do two in a shorter run from 530,000,000 at 45d70a2; they do at 6eb30c0 too:

| Seed | Failure | Cause and fix |
|---|---|---|
| 520037033 | A timely leader was blamed | Its clock had been 25 s behind. With the Byzantine votes it finalized stale blocks, took them as confirmation of its time, and then refused the correction. A block that is ahead of the own clock now confirms nothing |
| 520056797 | A timely leader was blamed | In the check. After a total power loss, one validator restarted late with the only certificate for a term's second leader, which the rules blame at once |
| 530008027 | A timely leader was blamed | In the check. Round 0 was proposed within the documented wait after a clock's correction by 50 minutes, and the back-off delayed the blame beyond it |
| 530015832 | An election failed | In the check. Forced view changes left the validators with different last leaders, which Theorem 6 excludes |

A clock that is behind, but not behind the last block, can still be confirmed by its own vote and f Byzantine ones. That takes f + 1 faults, and its correction then counts after `startup_timeout_ms` without finality.
