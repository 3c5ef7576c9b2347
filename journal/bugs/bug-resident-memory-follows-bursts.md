# Resident memory grew while the live heap was flat

**Found by** the hour's run of release 0.6.0.

**Symptom.** Resident memory rose by 9.5% in its second half.

**Cause.** The allocator returned only whole free huge pages to the kernel.

**Fix.** It returns units of 64 KiB. [The journal](../resident-memory.md) has the measurements, and what they leave open.

**Test.** `freed_memory_between_live_allocations_does_not_stay_resident`.

**Cost.** More page faults, and about 1% more CPU time in one run at 8,000 payments a second.
