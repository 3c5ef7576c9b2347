# Review of the send budget, the lottery and the budget of lateness

A model that wrote none of them read [the rules and proofs](../docs/protocol.md) against the code, and attacked them with at most f Byzantine validators and Δ = 100 ms.
It found no fork. The designs are in [send-budget-and-stalls.md](send-budget-and-stalls.md) and [leader-bounds.md](leader-bounds.md).

## The lottery

Measured in virtual time on 200 outages among 16 validators, of which 7 collude (`crates/consensus/tests/cluster/elections.rs`). Two honest validators are 3 ms from
the Byzantine ones, and the other seven are 3 or 40 ms from everyone. Byzantine leaders propose nothing.

| Rules | Elections lost at once, 3 / 40 ms | Mean outage | p99 |
|---|---|---|---|
| As reviewed | 103 / 166 | 1.26 / 8.28 s | 6.1 / 39.8 s |
| Waiting for a ticket as long as its owner's round trip | 103 / 103 | 1.26 / 2.17 s | 6.1 / 9.0 s |
| And blaming a second leader of a term at once | 103 / 103 | 0.91 / 1.65 s | 3.6 / 6.1 s |

- **Votes before the honest tickets.** The wait for tickets was 2h, and h is the round trip to the nearest quorum: the Byzantine validators and two honest ones. Those two voted
  on that quorum's tickets alone, which completes a certificate. Theorem 6 assumed this away with "if h covers the control delay". A fixed wait of 2Δ would also
  fix it, but a crashed host would then delay every election. Byzantine validators can now add up to 2Δ by delaying their probes; splitting the votes already cost as much.
- **Several leaders per term.** A validator votes again for a lower ticket. By turning live in descending order, Byzantine validators got a certificate for each ticket below the lowest
  honest one, and used the next just before each deadline. No honest timer expired, so the hop allowance did not back off either. Limiting the votes per validator would not help, since each certificate needs only two.

## A leader can raise the hop allowance

h follows the time from an own commit vote to its certificate, which the code took to be beyond a leader's control. A leader can keep one honest validator from commit-voting,
and the other Byzantine validators then choose when the certificate forms. Among 9 validators, with h driven towards Δ:

| Leader | Sustained latency, never replaced |
|---|---|
| Obstructs no validator | 211 ms; replaced when it orders 100 ms later |
| Sends one validator no proposal, whose fetch is repeated only after Δ | 806 ms |
| Sends one validator a signature too far ahead to record, so that it confirms no fast lock | 1,193 ms |

The obstructed validator cannot simply say so: Byzantine validators would say the same under an honest leader, to keep h too low. These are the worst of a few hand-picked timings, not a search.
With the author's limit on the time to order ([leader-bounds.md](leader-bounds.md)), the last of these leaders sustains 783 ms.

## Open at the time

- **An interruption and a peer that hangs up.** A stall of Δ/2 was an interruption if any socket was half full, which a Byzantine peer could arrange. If that peer then closed its
  connection, nothing committed for 66.5 s among 9 validators with f silent.
- **A clock that is corrected forwards.** Its ledger time lagged, and with f others silent, leaders were replaced for `startup_timeout_ms` (seed 92003767).
  [interruptions-and-clocks.md](interruptions-and-clocks.md) has the fixes of both.
- **Seeds that fail in the bulk plane,** where an honest batch does not reach every honest validator: 91002127, 92000149 (no Byzantine validator), 92003644 and 7010356.
  The first is the only failure among the 2,500 seeds from 91,000,000. [simulator.md](simulator.md) has the causes of the second and third.

## Checked and found sound

| Subject | How |
|---|---|
| Two validators cannot disagree on a view's leader: it is still a function of the view. An election view never becomes active, and each view that follows has its own wait of 2Δ, so Lemmas 3 and 4 are unchanged | Reading |
| Tickets: one value per key and view, since the library clears the cofactor and the genesis file refuses keys of small order. The input covers the chain id | Reading, the library included |
| Lemma 5 with skipped views, and on old and empty disks | Reading |
| S5: a barrier waits behind queued frames, and an overflow starts a recovery | Reading; three tests cover it |
| Two overlapping stalls, the second of 6.5 or 8 s, and a validator that forgets its data | Three real processes, no fork |
| Write-ahead logs of both released versions, one of them in a view that is now an election | Three real processes elect a leader and vote |
| Two of three data directories empty | Real processes: both stay in start-up, and the network resumes when one is restored |
| The earlier review's cases | Absent headers, the two stalls, the slow reader and both leader attacks are tests. Its six failing seeds pass, but are not tests |
