# A state transfer at the full link rate discarded its chunks

**Found by** the transfer of a million accounts over 10 Mbit/s, while the peers took a snapshot every 10 s.

**Symptom.** The node discarded 430,000 verified accounts after 40 s and 877,000 after 120 s. It finished after 220 s instead of 96 s.

**Cause.** An attempt ended after 40, 80, 160 s and so on, whatever its size and progress, so that a source could not hold it with tiny chunks. The node then chose the newest snapshot.

**Fix.** Each newly verified byte postpones the deadline by its time at a minimum rate. That is an eighth of the link, and at most an eighth of the 30 MB/s that [one source served](../state-transfer.md#measurements).
The rate halves with each failure of the same sources, so an honest source that is slower still delivers in the end.
A deadline from the number of accounts would be simpler, but a trickling source would get all of that time, and the sizes of accounts vary.

**Tests.** `download_at_the_link_rate_keeps_its_snapshot_when_the_source_takes_a_newer_one` in `crates/replica/src/state_transfer/tests/mod.rs` fails without the fix.
`follower_on_a_slow_link_leaves_an_upstream_that_trickles_its_snapshot` fails if any progress suffices.

**Cost.** A faulty source that alone has the chosen snapshot can serve it at just the minimum rate, which takes 89 minutes for 20 GB. It can also serve most of it quickly, and trickle for the rest of that time.
A pause of 10 s still ends an attempt, and its chunks are lost if the peers no longer offer that snapshot.

**Check.** One run of the same transfer on a busy machine took 104 s, and discarded nothing.
