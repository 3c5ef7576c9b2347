# One unreadable evicted object makes idle nodes send hundreds of requests a second

**Found by** a model that wrote none of the code.

**Symptom.** With 403 for an old segment in every bucket, each node sent 230 to 350 requests a second.

**Cause.** The repair reads the records of its segment every 20 ms, and only the corruption of an index was cached.

**Fix.** Every failed read of an index, a catalog or a chunk has a backoff from 0.25 to 8 s, which all readers share. The repair still polls the disk at once for a peer's copy. A 403 is no longer followed by a `HEAD`.

**Test.** `the_repair_of_an_unreadable_evicted_segment_backs_off` in crates/storage/tests/storage/store_requests.rs, and `the_delay_doubles_up_to_its_limit_and_ends_with_a_success`.

**Cost.** An object that is readable again is served up to 8 s later.
