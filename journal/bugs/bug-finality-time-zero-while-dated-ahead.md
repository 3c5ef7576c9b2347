# The finality time was 0 while the log was dated ahead

**Found by** reading the code.

**Symptom.** `finality_seconds` and the status page reported instant finality, however slow it was.

**Cause.** The time since a block's timestamp was rounded up to 0.

**Fix.** A block that is dated ahead by more than `max_clock_skew_ms` yields no sample. The finding `log_dated_ahead` names the cause.

**Test.** `payments_of_a_log_that_is_dated_ahead_count_as_throughput` also asserts this, and fails without the fix.

**Cost.** Such a log has no finality time.
