# A validator with a slow disk fetches bursts beyond the limit of its queue

**Found by** a model, with three real validators, of which one had a disk of 2.5 MB/s.

**Symptom.** That validator fetched up to 134 MB at once, against limits of 8 and 32 MiB. Its assembly stood still for 15 to 35 s. Its disk was slower than the ledger's 5 MB/s, so it fell behind in any case.

**Cause.** `Intake::has_ordered_room` counts the bytes that have arrived, and not the requests in flight. Whenever the queue has room, the fetcher requests 100 ms of the link's spare rate at once, and continues at that rate until the answers arrive. So the excess is bounded by the link's rate and the round trip, and not by the disk.

**Open.** Two fixes were tried in the lanes' simulation, with five validators, in virtual time. Both slow the catch-up on a fast and distant link, and the second hardly helps beyond a short round trip.

| Link, round trip | Today | Count the requests in flight | Count those beyond one round trip of the link's rate |
|---|---|---|---|
| *Most bytes fetched in a second, with a disk of 2.5 MB/s* | | | |
| 10 Gbit/s, 2 ms | 74 MB | 26 | 27 |
| 10 Gbit/s, 50 ms | 72 MB | 27 | 53 |
| 2 Gbit/s, 200 ms | 57 MB | 30 | 48 |
| *Time to assemble 8 s of a ledger of 78 MB/s, with a fast disk* | | | |
| 10 Gbit/s, 2 ms | 0.68 s | 0.66 | 0.66 |
| 10 Gbit/s, 50 ms | 0.78 s | 1.14 | 0.76 |
| 10 Gbit/s, 300 ms | 1.26 s | 5.88 | 1.52 |
| 2 Gbit/s, 300 ms | 5.54 s | 6.32 | 5.54 |

Not built: a window that follows the measured rate of the disk.

**Test.** `validator_with_a_fast_link_fetches_no_more_than_the_queue_of_its_slow_disk_admits` in crates/lanes/tests/slow_hosts.rs is an expected failure. Its assertions hold with the first fix.
