# A committee change waits for the object store, and stops all payments

**Found by** a model that wrote none of the code.

**Symptom.** With four earlier changes and 3 s per request to the stores, `pay` took 28.5 s across a change. 0.6.0 has the same stall.

**Cause.** The entry into an epoch compared and stored the boundary blocks of every epoch, also the evicted ones.

**Fix.** It handles only the new epochs. The start has handled the earlier ones, as far as the disk has their blocks.

**Test.** `a_new_epoch_needs_no_evicted_boundary` in crates/node/src/epochs.rs covers the two functions. The reproduction script covers their caller.

**Cost.** None.
