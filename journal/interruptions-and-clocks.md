# Outages from a short stall or a corrected clock

With f validators silent, every honest one is needed, so whatever keeps one from signing stops the ledger. [A review](protocol-review-4.md) left two such cases open.

## A stall, a full socket and a peer that hangs up

A Byzantine peer half filled its socket during a stall of Δ/2, and then closed its connection. An honest peer that has met a full socket looks the same, and may be stalled for a minute. So the
validator waited that long. No rule at the receiver can tell the two apart; the honest case has to become impossible.

| Option | Verdict |
|---|---|
| Wait only for the peers whose sockets were full | The Byzantine peer is one of them |
| The sender holds its barriers instead of closing, until its oldest byte is 10Δ old | A Byzantine receiver that stops reading then stalls a leader, which writes 0.3 to 1 MB/s to it |
| A send budget that fits the default buffers | Below what a leader sends under complaints |
| A receive buffer that the budget cannot fill during the stall (chosen) | No new wait, and nothing changes at the sender |

The budget admits 3.5 MB plus 7 MB/s, so 16 MiB cover every stall below 10Δ. `SO_RCVBUF` is capped at 416 KiB on many hosts, but the kernel's own tuning may go up to `net.ipv4.tcp_rmem`, and a low-water
mark makes it do so at once. The price is memory: each Byzantine peer can keep its buffer full.

Still open, and inherent in the same way: after a stall of 10Δ or a suspension, peers that hang up cost 6.5 s, or a minute without f + 1 current answers.

## A clock that is corrected forwards

There were two causes, and the review had found one.

1. **Ledger time followed the correction at 1/64.** A finalized block proves only its timestamp less the skew, so the lag stayed just above the skew, and each block restarted the timeout that
   would have ended it. A step is now followed at once if it can be a correction: up to 2 (skew + 14Δ) past what a recent block proves, or up to ten minutes before the first such block.
   Counting the echoes of q - 1 peers as a confirmation was rejected, since f Byzantine validators are that many in an odd committee. A standing allowance was rejected too: it would have
   let every large wrong step date the log ahead by that much.
2. **The step counted as a suspension of its length.** Silent peers then cost `startup_timeout_ms`, and peers that hung up a minute, even for a step of Δ/2. Linux adds a suspension to the
   boot-time clock in the same update as to the wall clock, so that clock now decides. A step of the wall clock alone comes after the fact, and costs only a state exchange and 2Δ.

The price is that a quorum's wrong step of under 5 s, at the defaults, now enters the log.
