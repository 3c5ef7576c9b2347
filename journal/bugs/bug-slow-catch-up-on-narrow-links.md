# A suspended validator misses the simulator's recovery timeout on narrow links

**Found by** a model that wrote none of the code, with [an earlier scenario](../suspected-defects.md): seeds 4072265 and 4072948, of 1,500. Neither run forks.

**Symptom.** With links rated at 200 kB/s, one of four validators has not settled a new batch 10 s after the last fault.

**Cause.** In 4072265 it is suspended for 57 s, and misses 2,200 blocks. It finalizes the newest block at once, and has assembled all after 7 s, but settles only about 200 a second: 1,921 by the timeout.
In 4072948 it also returns after a minute, and is still advancing at the timeout.
Each of the three peers serves it about 100 kB/s, the whole serving budget. A chunk of 256 headers has 129 kB, but both fetchers ask a further peer after two round trips and 100 ms, whatever the size.
So many ranges are sent two or three times: in 4072265, 1.96 MB for 1.1 MB of missing headers, and 0.96 MB for 0.66 MB of result certificates. One copy of each would take about 6 s.
It is not [the back-off in uncertified runs](bug-uncertified-run-backs-off-honest-peers.md): both seeds still fail with that fix.

**First attempt.** The hedge margin is now twice the median time that the sources' last answers took beyond their round trips, up to 3 s. Alone, that changed nothing: 14.5 to 20.2 s in 20 seeds, and 14.6 to 19.2 before. So the duplicates were the wrong guess.

**The real cause.** Each answer counted as at least 4 KiB, at the source and in the requester's pacer, to bound the reads. On this link, that allowed a source about 25 small batches a second.

**Fix.** On links below 4 MB/s, the minimum is the link rate divided by 1,024. That gives 5.0 to 9.7 s, and with the new hedge margin 4.5 to 8.9.

**Test.** `suspended_validator_catches_up_within_the_recovery_timeout_on_narrow_links`. It scripts the suspension, because seed 4072265 stopped drawing it when the lanes changed.

**Cost.** On a narrow link, peers can cause about 500 reads a second. After a slow answer from most sources, a silent one costs up to 3 s instead of 100 ms.
