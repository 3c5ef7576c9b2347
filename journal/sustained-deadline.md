# A deadline that flapping links cannot restart

## The problem

In one run of `main-byzantine` with release 0.7.0, a censoring leader stayed for 4.7 s, although its deadlines allow 0.7 s. The logs of that run were not kept.

Every deadline restarts when a validator regains timely links to a quorum. A test in virtual time confirms that this can keep a censor for ever. It has seven validators, three
of them Byzantine, and a correct host whose links are untimely for 100 ms in every 300. The censor was still the leader when the test ended after 20 s. If the Byzantine validators also answer
probes late, that one host restarts the deadlines of every validator.

This does not prove the cause of the 4.7 s. There, only six liars protected the censor, so 26 validators must have failed to blame it. With 32 processes on one machine and the same
mix of liars, two censors were each replaced after 0.6 s.

A later run on 64 hosts showed a likelier cause. Its report said that a leader "did not order a complaint" and was replaced 2.4 s after the lies began. The logs show that this leader had the
behavior `withhold_body`, which orders every lane for 2 s on purpose, and only then proposes an unavailable batch. It was replaced 0.37 s after that, and 53 validators blamed it within 45 ms.
So the time from a fault of the benchmark to a view change is no measure of a deadline.

## Options

| Option | The censor above | Correct leaders |
|---|---|---|
| Restart the deadlines (0.7.0) | Stays | |
| Pause them instead | Not built | A link is found untimely 2Δ after it has become slow, and that exceeds the budget of Δ. Every slow moment of a host would yield a blame that Byzantine validators can keep |
| A second budget, with a deadline of 100 ms + 4.5 hops of 0.4Δ, plus twice the shortest round trip | Not measured | Blames a correct leader 99 ms away if a Byzantine owner hides its complaints from it: `complaints_that_their_owner_keeps_from_a_distant_leader_cause_no_blame` failed |
| **A second budget, with the present deadline** | Replaced within 2.2 s | All tests of distant leaders and slow hosts pass |

The shorter deadline would also have removed what a leader gains by answering probes late, up to 240 ms per complaint. But such a leader looks exactly like a distant one, so either both
stay or neither does. It would also have made a leader send each complaint's own certificate after 100 ms. With a bare quorum and slow hosts every lane complains, and that is up to
33 × 2.2 kB × 63 peers × 10 a second, or 46 MB/s, from the host that every block needs.

The chosen budget is larger than the ordinary one and regains more, with the same deadline. So it never acts while the links to a quorum stay timely, and needs no protocol version.
It pauses while no link at all is timely, since the validator itself is then slow. Byzantine validators cannot cause that, because a correct peer's link stays timely.

## What a review found

The first version halted a slow network in which nobody lied. With three sites and 195 to 220 ms between them, each validator kept a timely link within its site, and saw its neighbor's complaints long before the
leader did. All blamed. Round 0 of the next view is narrow, and a vote needs a recently timely quorum, so nothing committed any more: 203 batches of one lane in 30 s, against 1,430 without the budget.
The budget now also pauses after 10Δ without a timely quorum. A censor can therefore stay while a validator that the blames need is untimely for good, but that is a fault beyond f.

## Why a correct leader was replaced on hosts

Of thirteen runs on 64 hosts, with 0.7.0 and with voter sets, one replaced a leader that had not been stopped and did not lie. That was `main-hang`, 1.2 s after 31 paused validators resumed. The leader's host had a steal of
over 45%, its control thread took 0.55 cores for the reconnections, and it made 13 blocks in that second instead of 20. It was late, so its 31 blames for complaints were right.

Five further blames were wrong. Resumed validators had read the closure of the leader's connection before those of their other peers, had found the leader silent beside a live quorum, and signed that blame once their
recovery had ended. Byzantine validators could keep such blames. A recovering validator no longer judges the leader's silence, which costs nothing, since it signs no blame until the recovery ends.
