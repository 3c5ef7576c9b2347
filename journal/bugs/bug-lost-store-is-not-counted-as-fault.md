# A validator that had lost its object store counted as correct

**Found by** a model that wrote none of the code.

**Symptom.** While two of three validators refilled their stores, the third had the only copy of the old log. It reported "0 faulty", and passed `--check-stop`.

**Cause.** The flag for an incomplete log covered lost segments and damage on the local disk, but not in the store.

**Fix.** It is also set while a node that has evicted blocks writes a damaged or lost object again.

**Test.** `lost_store_counts_until_the_evicted_blocks_are_written_again` in `crates/node/src/operator/log_recovery.rs`.
