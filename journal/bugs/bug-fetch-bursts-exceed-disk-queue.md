# A validator with a slow disk fetched bursts beyond the limit of its queue

**Found by** a model, with three real validators, of which one had a disk of 2.5 MB/s.

**Symptom.** That validator fetched up to 134 MB at once, against limits of 8 and 32 MiB. Its assembly stood still for 15 to 35 s. Its disk was slower than the ledger's 5 MB/s, so it fell behind in any case.

**Cause.** `Intake::has_ordered_room` counted the bytes that have arrived, and not the requests in flight. Whenever the queue had room, the fetcher requested 100 ms of the link's spare rate at once, and continued at that rate until the answers arrived. So the excess was bounded by the link's rate and the round trip, and not by the disk.

**Earlier attempts.** Two fixes were tried in the lanes' simulation, with five validators, in virtual time. Both slow the catch-up on a fast and distant link, and the second hardly helps beyond a short round trip.

| Link, round trip | Before | Count the requests in flight | Count those beyond one round trip of the link's rate |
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

**Fix.** The unanswered requests for old blocks count toward the queue's limit, except for what the disk stores in a second and two round trips, at its measured rate. Unless the queue was full in the last 30 s, one round trip of the link's rate is exempt in any case.
Without that exemption, a validator with 2 s of delay needed a slow start, and `catch_up_uses_the_spare_link_rate_whatever_the_round_trip` failed. Without counting the queued pushes, bursts of 27 MB recurred.

| Link, round trip | Before | After |
|---|---|---|
| *Most MB fetched in a second; MB fetched in 60 s, in which the disk has 30 to spare* | | |
| 10 Gbit/s, 2 ms | 74; 160 | 28; 63 |
| 10 Gbit/s, 50 ms | 72; 160 | 31; 66 |
| 2 Gbit/s, 200 ms | 58; 160 | 48; 73 |
| *Time to assemble 8 s of a ledger of 78 MB/s, with a fast disk* | | |
| 10 Gbit/s, 2 ms | 0.68 s | 0.68 |
| 10 Gbit/s, 50 ms | 0.78 s | 0.78 |
| 10 Gbit/s, 300 ms | 1.14 s | 1.40 |
| 2 Gbit/s, 300 ms | 5.20 s | 5.20 |
| 2 Gbit/s, 2 s | 7.98 s | 7.98 |

Only the first burst exceeded 8 MB in a second. All figures are from virtual time; the fix has not run on a real slow disk.

**Cost.** The third row of the times. The first burst can still exceed the limit by one round trip of the link's rate. The expected failure `distant_validator_fetches_no_more_than_the_queue_of_its_slow_disk_admits` fetches 48 MB in a second.

**Test.** `validator_with_a_fast_link_fetches_no_more_than_the_queue_of_its_slow_disk_admits` in crates/lanes/tests/slow_hosts.rs was an expected failure.
