# A validator that reads slowly fetches what waits in its own sockets, and never catches up

**Found by** a model, in [runs on 64 hosts](../hosts-at-0.7.0.md#64-validators).

**Symptom.** A validator with idle cores stayed behind while its `bulk` thread was saturated. It fetched 9 to 31 MB/s, while requests for 46 to 111 MB/s timed out and 16 to 42 MB/s were duplicates.

**Cause.** The fetcher assumed that a node reads whatever its link delivers, and that an unhandled batch has not arrived. It requested the link's spare rate, so answers and pushes queued in the node's sockets. Both then counted as overdue, and were requested again.

**Fix.** The driver measures how long input waits to be read. The fetcher's timers and the timeout for a silent peer lag by that time, and the fetcher requests little while that exceeds 40 ms. [The journal](../slow-hosts.md) has the figures.

**Test.** `validator_that_reads_slowly_catches_up_at_its_spare_rate` and `validator_that_pauses_its_reading_requests_nothing_that_is_in_its_sockets` in crates/lanes/tests/slow_hosts.rs, and `owner_that_pauses_its_reading_takes_no_peer_for_silent`.
