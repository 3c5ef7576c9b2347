# A byte budget for the bulk plane

Supersedes [hot-lanes.md](hot-lanes.md) and [lane-retrieval.md](lane-retrieval.md). L is the ledger's rate.

## Problem

At `a7b8237`, on links of 2.2 L, 7 of 16 validators that sent only heartbeats raised the commit p99 to 11 s; killed, they cost 279 ms.
Honest validators sent 2 L and received 1.45 L. A batch had four ways to arrive (direct, relayed, subscribed, fetched with hedges), each with
its own trigger, and each trigger fired more often when the others had filled the link.

## Design

Two ways remain, push and fetch, and one scheduler divides the uplink by strict class. [docs/lanes.md](../docs/lanes.md) has the rules and the argument.
The ideas that mattered, in order of their effect:

1. Only a peer that sends statuses is a target, and only one that delivers batches has priority. A silent validator then costs what a crashed one does.
2. A source answers or declines within a known time, so a requester needs no hedge to learn that a source is busy.
3. A holder serves each batch once before it serves any twice, and refers the others to whoever got it. Two holders of a withheld body then seed all.
4. The record of relays is kept by pair, since either the relay or the reporting target may be Byzantine.

## The alternative: no relays

`7655765` has a switch under which an owner sends only the copies that its budget allows, and all others fetch. It has fewer rules, and
nothing to lie about. In the deterministic cluster of `crates/lanes/tests` (16 validators, 7 faulty, links of 2.2 L, skewed lanes), p99 in ms until
a quorum holds a batch:

| Faulty validators | With relays | Bytes sent, in L | Without relays |
|---|---|---|---|
| None | 85 | 0.94 | 1,980 |
| Crashed | 118 | | 95 |
| Silent | 116 | 0.89 | 469 |
| Deliver only to each other | 140 | 1.24 | |
| Withhold bodies | 191; assembly 485 | 1.32 | 3,150; assembly 2,600 |
| Deny having batches | 137; assembly 459 | | |
| Request everything | 199 | 1.72 | |
| Report every honest relay | 488; assembly 211 | 1.53 | 82 |

A hot lane cannot reach a quorum from one uplink, and a fetch starts only after an announcement and a round trip. Relays stay; the last row is their price.

## What failed

| Attempt | Result |
|---|---|
| Promote an idle peer to contributor when it acknowledges | Worse: an acknowledgement costs a Byzantine peer nothing |
| Penalize a relay by the count of misses | Honest relays collected false misses. Hence the record by pair |
| Ask further sources while charge times likelihood was low | Collapse: every requester asked several sources once they were busy |
| Send declines at the priority of the answer | They waited behind data, so requests timed out instead |
| Split ranges among sources | The ranges fragmented |
| Limit all answers by credit | The two holders of a withheld body ran out of credit; first copies are now a class of their own |
| A weight exponent of 12, or relays only from the best third | Both worse: the load concentrated |
| Fetch overlapping ranges under an owner that forks every batch | Duplicates of 0.18 L beside 0.10 L of needed fetches; fixed in `ed6d12a` |
| Let a distant owner choose its relay by round trip over reliability | A relay at 10 ms stayed cheaper than one at 500 ms however often it failed, and targets that never heard of a batch reported nothing (seed 7010356). Failed targets now get direct copies, and a stuck lane counts as a miss |

## The onset of `free_ride`

On real processes, the first 2 s of this attack build a backlog that takes over 10 s to drain. The attackers are still contributors then, so they are
drawn as relays, and they announce batches that they do not serve. One run each, commit p99 in ms after the first 5 s:

| Change | p99 |
|---|---|
| None | 2,243 to 4,067 in four runs |
| Spread windows at 85% of the paced rate instead of 60% (the guess was that false lag limits the drain) | 3,604 |
| No limit on the copies of a burst, so fewer relays | 5,054 |
| Ask the owner for an ancestor before any announcer (kept; the client's policy changed in the same step) | 1,782 |

A trace showed lanes that waited 0.4 to 1.3 s for one validator's gap, and clients that then left five of nine honest lanes for seconds, which made the others hot.

## The size of the budget

64 hosts, 150,000/s, the Byzantine mix without a faulty leader, one run of 14 s each, at `ed6d12a`. The *quorum rule* lets an owner exceed its budget
to reach a quorum directly.

| Share of the paced rate; multiple of L; limit of the own lane | Quorum rule | Commit p50, p99 | Settle p99 | Control messages over Δ |
|---|---|---|---|---|
| 0.45; 1.25; 0.67 (chosen) | Yes | 233, 406 | 682 | 0.46% |
| The same | No | 238, 429 | 957 | |
| 0.33; 0.9; 0.67 | No | 263, 507 | 830 | |
| 0.33; 0.9; 0.55 | Yes | 241, 418 | 707 | 0.23% |

Healthy, the chosen values gave 191 and 281, and 0.4; 1.1 without the quorum rule gave 183 and 271. Single runs on these hosts differ by as much,
so the values stayed. A smaller budget may delay fewer control messages.

## After the review

[The review](byte-budget-review.md) left three attacks open. Two remedies were tried and withdrawn:

| Remedy | Gain | Why it was withdrawn |
|---|---|---|
| First copies without credit may exceed the spare rate, still charged to it (two lines in `Uplink::pop_next`) | Seeds 0 to 11 of the traffic simulation all settle; 2 and 6 did not | Validators that request everything then fill every idle uplink: 1.78 L sent, above the tests' limit. The debt of the spare rate is unbounded; without that charge, the new test of seeds 2 and 6 failed |
| Owners announce each target's relay (`f8833d2`) | Duplicates per first copy fall from 5.7 to under 0.15 | Under false reports of misses, a quorum takes 1.6 s at p99, and the overload test fails. Neither cause is known |

## On 64 hosts

At `f055e7c`, `main-byzantine` has a commit p99 of 642 to 835 ms, against 1,656 to 6,885 at `a7b8237`, and `main` has 281 to 290 against about 345. These are different days' hosts, not
alternating runs. The first runs of the new plane, at `5cdf6f9`, gave 293 for `main` and 1,244 for a shortened mix, with an honest leader replaced.

## Changed checks

Four tests of the old plane changed with it. The bound for withheld batches rose from 80 to 440 ms, since no subscription pushes them any more. False
reports of lag are judged against an honest run. A peer that requests without pause is measured against the spare capacity. The test of withheld
empty batches puts the Byzantine validators on distant links.

## The second pass

`silent` and `free_ride` still missed their rows, and real processes saturated far below the simulator. A log line per own batch (size, heights that were
acknowledged and final, routes) showed four causes within minutes, where the counters had shown none. Real processes, 7 of 16 faulty from the third second,
runs of 9 to 14 s on a busy machine, one each; commit p99 after 5 s, in ms. Each row includes the ones above it.

| Change | What the log showed | `silent` | `free_ride` |
|---|---|---|---|
| None | | 777 | 2,216 |
| Own lane up to 95% of the link; copies for non-contributors through the scheduler | Wrong guess: that the cap of two thirds was the capacity. An honest validator whose clients had left was starved, and the quorum needed it | 1,094 | 2,533 |
| That undone, except for the cap; admission by the rate of dissemination | Lanes refused clients with every batch acknowledged and half of the link idle. Alone, the change gained nothing | 1,109 | 2,974 |
| A budget that does not fall in a stall; relays may queue behind a burst; relays ranked by acknowledgements | The budget followed a 200 ms mean of the ledger's rate, so a stall caused more relaying, and that more stalls | 271 | 2,611 |
| The owner serves its unfinalized batches however many copies it has served; attempts double for ancestors too; credit of 1 instead of 1.5 | One gap stayed open for 2 s: the owner declined, and seven announcers timed out in turn | | 1,220 |
| Copies for validators that neither deliver nor acknowledge go last | Such copies filled the live priority | | 761 |
| Three standings; idle validators are no witnesses; ancestors after one arrival time instead of 1.5 | False reports made all relays look alike, so an honest holder got Byzantine ones | | 293 |

Then the deterministic cluster, with hot lanes and with honest validators without clients:

| Attempt | Result |
|---|---|
| A relay's overdue acknowledgement adds to its delay | **It inverts.** Honest victims of a gap stop acknowledging and liars do not, so a hot lane chose only liars and never recovered |
| Prefer relays that have just delivered a batch | Honest validators without clients were never drawn, lost their standing, and stalled the quorum for over 3 s |
| Prefer those that have just delivered or acknowledged, by a bounded factor; idle only by *final* batches (kept) | No inversion, since a needed validator is never idle |
| A holder that one non-contributor has failed goes to the contributors' relays (kept) | With one such holder and `free_ride`, p99 of 1,226 fell to 430 |
| A peak meter for the ledger's rate | A drained backlog raised the budget to the whole link for seconds. A mean over 1 s replaced it |
| Relayed copies for holders at the repair priority | A healthy hot lane's p99 varied from 123 to 349 ms with unrelated changes; 107 at the live priority |
| The rule that an owner may exceed its budget to reach a quorum directly | Deleted; the hosts had shown no gain |

### A slow validator that never caught up

The 30-minute run of `endurance` at `bc036d9` ended with a violation of P5: its validator on a link of 1 to 3 s had assembled 57 of 71,187 blocks. The workload deletes archived
segments after about a minute, so a validator that is further behind cannot recover. Shorter runs on the same 16 hosts:

| Code | Archiving | Assembled, of finalized blocks | Pushed to it, MB/s |
|---|---|---|---|
| `80533c0`: copies for idle validators at the repair priority | No | 9 of 1,271 | 40 to 70 |
| `30c8bbe`: at the live priority | No | 231 of 1,302; 729 of 2,399 | 62 to 78 |
| The same | Yes | 210 of 7,590 | 72 |
| 0.3.0 | No | 467 of 2,604 | 68 |

The repair priority was a regression of this pass: its ingress limit starts below the ledger's rate, and no test models that limit. The rest is older. The first seconds leave gaps, and the validator
fetches 3 to 10 MB/s, with about as many bytes declined, and 6 s for each attempt. The probable cause is the limit on catch-up, which falls when control messages queue, as they always do on these hosts. It was not isolated.

### The three attacks of the review

| Attack | Remedy | Result |
|---|---|---|
| One batch to every relay | Signed routes, checked only on a duplicate. A MAC per target would allow a check of every copy, but needs a key exchange; refusing both senders needs no signature, but lets f liars exclude f honest relays | Under 0.05 duplicates per first copy, from 5.7 |
| Starvation at the only holder | First copies without credit are limited only by half of the link, and share the last rank | The seeds 2 and 6 settle, with a commit p99 of 490 and 437 ms over the run, where crashes give 273. Validators that request everything now fill idle uplinks: 1.78 L, of which 1.4 L above the last rank |
| Two holders | None | See below |

The credit was not what limits two holders, as had been assumed: they still spread 65 of 127 MB/s. Declined requests stay charged to the requester's pace, so all
validators work on the same 32 MB, and both holders seed all of it. First copies strictly before other spare answers gave 77 MB/s, but would let free riders starve a catch-up. Refunding
every declined request gave 125 MB/s, out of order and with nine times the requests, so that fewer blocks were assembled. What was not built: holders that serve the oldest batch first, each a different half.
No signal can replace that capacity. Every one that was considered (reports, requests, acknowledgements, result certificates, the leader's own lag) is the same under f false reports of lag.

### Checks that changed in the second pass

- For validators that request everything, `budget.rs` no longer counts answers from spare capacity. Its limit of 1.75 L was the link itself; the new limits are 1.4 to 1.6 L, and
  the limits on delay fell from 1,000 ms to 400-500.
- The test of the relays' share now paces its link to 85%, as a node does. The separate cap of 60% of the link, which no paced node could reach, is gone.

## Open

- The constants did not fall to half of their number at `a7b8237`.
- Two holders, as above, and copies for Byzantine targets ([the second review](byte-budget-review-2.md)).
- A slow validator on saturated hosts, as above.
- A returning validator uses about 55% of its spare link rate; see [state-transfer.md](state-transfer.md).
