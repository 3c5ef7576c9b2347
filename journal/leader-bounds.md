# One rule for late leaders, and the lottery

This replaces the four stages of [Detecting a slow leader](slow-leader.md). Those and the separate timeouts each gave a leader an allowance, and a Byzantine one could use them all at once.
The leaders' order was also public, so f Byzantine validators could lead in a row.

All numbers are simulated: 64 validators of which 31 are Byzantine, Δ = 100 ms, links of 8 ms (`vatrena-simulator leaders`).

| Time to commit | Before | After |
|---|---|---|
| The worst leader that stays, p50 / p99 | 1,347 / 2,174 ms | 561 / 592 ms |
| Each leader that serves no payment | 1.6 s | 707 ms |
| 31 withhold their votes, honest leader, p50 / p99 | | 190 / 216 ms |

## The rule

Every duty has a deadline that an honest leader meets if each message takes the hop allowance h. Time past any deadline drains one budget. A timeout per duty would have to
cover that duty's worst burst, and the attacker would get the sum. The budget equals the cost of a view change, since replacing a leader sooner gains nothing.
A new leader has no budget until it has met its first deadline, so one that serves nobody costs the least.

Most of what remains is the 2Δ of the wide vote, which withheld votes force under any leader.

Wrong guesses about h, each found by the simulator:

- **The quorum's round trip alone.** Byzantine validators answer probes at once and withhold their votes, so h followed the median while the protocol waited for the slowest honest validator.
  On noisy hosts that gave 19 stray blames, and two suffice.
- **Half of the time from an own commit vote to its certificate.** That exchange is one hop, and C needs about two such. With 31 Byzantine validators that also blame, the honest leader was deposed
  in the first second of the load. It is now 3/4.
- **A budget earned only by being punctual at the first deadline.** h falls when a peak expires, which moved that deadline into the past.
- **No budget before the first deadline, whatever was committed.** On noisy hosts one slow block at that moment deposed a leader that had served every waiting batch (one seed of eleven).
- **A back-off that counts view changes.** Forced changes and failed elections raised it for the next Byzantine leader. It counts own timeouts, and a view that commits keeps only what it needs.

## An inflated commit exchange

A review by a model showed that the leader can inflate the exchange. It keeps one honest validator from commit-voting, with an echo of round 2^40 or by withholding
the proposals, and the other Byzantine validators choose when each certificate forms. h then reaches Δ. Measured with nine validators and Δ = 100 ms (`tests/cluster/inflation.rs`):

| The exchange raises the time to order a batch | Sustained bound | Longest sustained latency found | Links at which a validator next to the Byzantine ones blames an honest leader |
|---|---|---|---|
| As it raises h (before) | 1.9 s | 1,193 ms | None up to 90 ms |
| Not at all | 850 ms | 743 ms | 80 ms, not 70 ms |
| Up to an allowance of Δ/3 (chosen) | 970 ms | 776 ms | 90 ms, not 85 ms |

The last column is the price: that validator sees the same latency and the same short round trips in both cases. Only the complaint delay and a complaint's final deadline
changed, so every deadline up to h = Δ/3 is as before. A completed owner poll no longer delays the next by 2.5h, which would have added 100 ms to the bound.

On simulated noisy hosts, with f validators that withhold and blame, an honest leader was replaced in 0 of 100 runs at n = 16 and in 2 of 12 at n = 64, both before and after.
No blame in those runs was for a complaint; the replacements were for late commits.

Both replacements hit the first leader after the start, on a starved host. Its own h was Δ, so it waited 300 ms for the `NewView` of the Byzantine validators. The others had seen no commit yet, so their h was the
quorum's round trip, 44 ms, and their first deadline passed one hop before the commit. Keeping the start-up default out of the leader's h was the first guess, and left 3 of 12. With h = Δ in the first
deadline until a commit or a timeout, none of the 12 runs replaces a leader. A Byzantine first leader costs up to 1.9 s for that, once.

Two options were rejected without a measurement, since each removes one way to delay a vote and bounds no other. Abstaining only from the range of unrecorded rounds changes a
safety rule, and two echoes span any range. Retrying a header fetch sooner still leaves up to four round trips.

## Complaints

Every validator used to forward each complaint to the leader, which verified it again, so a late leader became later. Validators now send one notice per h, and the leader asks
only for the complaints that it lacks. They verify a complaint only before forwarding it or blaming because of it.

## The lottery

| Option | Why not |
|---|---|
| A hash of the last block or certificate | The leader, or the choice of signers, grinds it |
| A threshold coin | Needs a key generation in every epoch, and no existing genesis has its keys |
| Each validator claims a view with a ticket | The leader is then no function of the view, which every safety proof uses |
| A VRF on the existing keys decides which views to skip (chosen) | |

Byzantine validators can hide a ticket or split the votes, but only when one of them has the lowest. The election changes no safety rule, so the model checker is unchanged.

Ranking the last leader and passive validators last is local knowledge. In seed 5001716 two honest validators each voted for itself in every election, for good.
After a failed election only the tickets count.

In 239 losses of an honest leader, with 460 elections, the outage was 0.51 s at the median, 1.01 s on average, 3.8 s at p99 and 5.3 s at most.
In 5,200 more, with 10,013 elections, it was 1.07 s on average and 7.1 s at most; 28 outages, or 0.54%, lasted over 5 s.

## Two faults measured on real hosts

After 2 s of slow bulk links, announcements overtook every poll of the learned age, so no poll could lower it. An announcement now does. With five processes, p99 is
115 ms before the slow period and 116 ms after it.

With exactly a quorum up, one late probe stopped the votes of a validator; that condition now has to last for 10Δ. This is not the main cause of the latency there. With the
delays of the real hosts, the simulator gives p50 / p99 of about 750 / 1,200 ms without it, because every hop waits for the slowest of 33.

## Open

- On 64 real hosts with 31 down, p50 is about 440 ms and p99 530 to 700 ms. [bare-quorum.md](bare-quorum.md) has the causes.
- Under six control floods on those hosts, 1.5% of the messages exceeded Δ, by up to 1.1 s, and nine honest blames replaced an honest leader. That was before h used 3/4 of the commit exchange.
  The receive budget lets a peer send about 2,000 frames a second, and a muted peer is still read.
