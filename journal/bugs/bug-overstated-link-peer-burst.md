# The first burst of peer traffic breaches Δ on an overstated link

Recorded by the project's benchmarks, and reassessed by a model that wrote none of the code. **It is open.**

**Symptom.** With a `bulk_mbit_s` of four times the link's rate, a sudden flood of live, repair or catch-up data queues for longer than Δ, until the rate control has reacted.

**Cause.** The limits of peers start at 85%, 40% and 25% of the configured rate. Live data then arrives at 3.4 times the link's rate, so the queue reaches 100 ms after 42 ms,
before any probe has returned.

**What is fixed.** Clients start at 5% and 10%, so their first burst fits a link that is overstated sixfold.

**Why peers do not.** No feedback is fast enough, so the only remedy is to start low and to grow by little per round trip. That would hold back batches for seconds whenever
the load rises, on every correctly configured link too.

**An attempt** gave all three limits of peers an initial share of 10%, and a cap by the delivered rate, as clients have. In the fluid model:

| Cap | Longest queue of a live; repair; catch-up flood at a quarter of the configured rate | Backlog on a correct link when the load rises from 1 to 31%; from 15 to 31% |
|---|---|---|
| 1.5 times | 148; 92; 40 ms | 2.6; 0.4 s |
| 1.15 times | 116; 72; 36 ms | 2.7; 1.0 s |

Live data still missed Δ, every rise of the load delayed payments by seconds, and 19 tests of rate control failed. It was rejected.
A slow link and a fast one give the same feedback until the first excess has queued and been reported, so the rate of that time is either low on both or too high on one.

**Test.** `peer_floods_keep_the_queue_of_an_overstated_link_short_from_their_first_byte` is expected to fail.
