# Hot lanes: relays or erasure coding

## Problem

An owner sends 63 copies of its lane. In `hot-member` one lane carries 36 MB/s, so that is 2.3 GB/s on a 250 MB/s uplink.
Even `main` does not fit: its busiest lane has 6.8% of the traffic, or 331 MB/s in copies. A second hop costs a bulk
delay of about 45 ms, so it should be used only as far as necessary.

## The two designs

**Relays.** The owner sends as many copies as its uplink carries, and names validators for their receivers to forward
to. No extra bytes or messages; the owner must find out which relays lie.

**Reed-Solomon shards** (added in `89d2da4`, last present in `fb551eb`). Each validator gets one shard and forwards it to
all; any q - 1 restore the batch. No steering at all; twice the bytes, and 63 messages into each validator per batch
instead of one.

`hot-member` on 64 hosts, 13 to 15 s, commit latency after 5 s. The design was changed between consecutive runs on the same
hosts. There are three runs of relays and only two of shards, and the second pair is of different commits.

| Pair | Design | p50, ms | p99, ms | Control delay p50, ms | Bulk thread, cores | Busiest sender, times the ledger |
|---|---|---|---|---|---|---|
| 1 | Relays | 251 | 465 | 11.4 | 0.29 | 2.0 |
| 1 | Shards | 433 | 711 | 18.1 | 0.55 | 2.3 |
| 2 | Relays | 233 | 570 | 11.4 | | 2.0 |
| 2 | Shards | 296 | 562 | | 0.47 | 1.9 |
| 2 | Relays | 217 | 417 | 11.5 | | 2.0 |

Relays won at p50 every time and use about half the CPU. The shards' extra packets slowed the control plane, which cost
more than they saved. The review also found that f liars could restore an invalid batch in an honest owner's name when
n is odd. Shards were removed.

These runs flatter both designs: clients leave a validator that answers late, and about 70% of payments went to another
than their first choice, so the hot lane was cooler than the workload asks.

## Steering around bad relays

The first version judged a relay by its targets' acknowledgements. Those are cumulative, so a target that lost one batch
acknowledges none of the later ones, and every further bad relay hides behind the first. Targets now report what relays
delivered. The scenario test that prompted this was itself wrong: it also dropped the bad relays' own fetches. Corrected,
it passes with either rule at 4 bad relays of 15, so the new rule rests on the argument, not on a measurement.

## Distant owners

With four members on 1-3 s links, most validators assembled a block 40-60 ms after its finality at p50, and none did
without them. A slow lane is ordered once half the validators have a batch, a second before the rest; duplicates keep
those lanes busy; so most blocks waited for a fetch. Such an owner now relays through its two nearest peers, and
everyone gets the batch within 50 ms. Assembly minus finality at p50 went from 51-57 ms (four runs) to 7-30 ms (three),
and settlement minus commit from 107-112 ms to 43-98. Having both relays forward to everyone (`5b1df8e`) then took the
settle p99 of `local` from 305-321 ms to 186-205.

## Budget

The planner first used the configured link rate. When the back-off had lowered the paced rate, the owner queued copies
that it could not send. It now plans for the paced rate.

## When relays crash

On 64 hosts, the lanes above a fiftieth of the ledger stalled for 530 to 880 ms when 31 validators were killed, and the others for about 300. Clients then left the hot lanes for idle ones, which refused them.
The hot lanes use relays, and half of those had died with copies in flight. A target notices that at the next batch, waits a round trip for the missing one, and fetches it.

The table has the time until a quorum holds a survivor's batch, in the lanes' simulation of 64 validators on the links of `main`. It covers the 3 s after the failure. Without a failure, the longest is about 120 ms.

| Failure of 31 validators | Rule | p99 | Longest |
|---|---|---|---|
| Crash | Targets fetch | 303 ms | 422 ms |
| | The owner sends the copies of a disconnected relay directly | 124 ms | 214 ms; 254 if the crash comes 0.7 s after the start |
| They stay connected and drop their copies | Either | 377 ms | 480 ms |

The last row remains. A timeout at the owner would shorten it, but on a slow host it would also duplicate the copies for the very validator that a bare quorum waits for.

The same run showed that the two slowest hosts relayed for each other, since their clients had left and validators without clients preferably do that. With exactly a quorum up, such validators now get direct copies and relay nothing.
That change has no measurement of its own.
