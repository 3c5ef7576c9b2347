# The backfill filled a replacement disk instead of pausing

**Found by** a model that wrote none of the code.

**Symptom.** With a log of 700 MB and a disk of 400 MB, the free space fell to 0 and the node exited, again after each restart.

**Cause.** The free space was checked before the window of requests grew, but the window had up to 32,768 batches of up to 1 MiB, whatever that space.

**Fix.** The window holds only as many batches as would fit the spare space at their largest size, rounded up to a whole block.

**Test.** `backfill_pauses_before_the_disk_is_full` in `crates/cli/tests/monitoring/backfill.rs`.

**Cost.** With under 32 GiB to spare the window is smaller, which slows the backfill of small batches from distant peers.
