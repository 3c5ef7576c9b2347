# A suspended validator misses the simulator's recovery timeout on narrow links

**Found by** a model that wrote none of the code, with [an earlier scenario](suspected-defects.md): seeds 4072265 and 4072948, of 1,500. **Open.** Neither run forks.

**Symptom.** With links rated at 200 kB/s, one of four validators has not settled a new batch 10 s after the last fault.

**Cause.** In 4072265 it is suspended for 57 s, and misses 2,200 blocks. It finalizes the newest block at once, and has assembled all after 7 s, but settles only about 200 a second: 1,921 by the timeout.
In 4072948 it also returns after a minute, and is still advancing at the timeout. Which limit sets that rate was not isolated.

**Why it stays.** The timeout includes the transfer of missing batches, but not of headers or result certificates, so the check may be wrong. Extending it without that limit's value could hide a slow fetcher, so it is unchanged.

**Test.** `suspended_validator_catches_up_within_the_recovery_timeout_on_narrow_links`, expected to fail.
