# A restarted validator serves no client for an eighth of its lease

**Found by** a model that wrote none of the code, with a large clock skew.

**Symptom.** With `max_clock_skew_ms = 120000`, restarted validators finalized blocks, but answered `UNAVAILABLE` for another 42 s.

**Cause.** The first round of a validator precedes its connections, and the next followed only at the renewal interval. The same held after a resumption or a partition.

**Fix.** A round that no quorum has answered is repeated after 4Δ, or a second later on a follower, if a block was finalized since. A node that is cut off finalizes nothing, so its rounds do not accumulate.

**Test.** `lost_round_is_repeated_soon_however_long_the_lease_is` in `crates/replica/src/freshness/tests.rs`.

**Cost.** None while rounds are answered.
