# The balance samples grew without a bound

**Found by** a model that wrote none of the code, by reading it.

**Symptom.** `data/balance-samples` grew by 0.2 bytes per payment, or 2.4 GB a day at the full rate, also on a node with an object store.

**Cause.** Nothing removed a sample.

**Fix.** At a 128th of the disk budget the file replaces `balance-samples.previous`, and lookups read both.

**Test.** `the_oldest_samples_are_dropped_beyond_their_share_of_the_disk`.

**Cost.** A statement of a period whose samples are dropped reads the account's feed up to the oldest remaining sample.
