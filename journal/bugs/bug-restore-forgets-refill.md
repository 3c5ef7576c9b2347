# A node that is restored during the refill of its store forgets the refill

**Found by** a model that wrote none of the code.

**Symptom.** The node was healthy, and its store lacked the old log.

**Cause.** Only the lost manifest had the progress of the refill.

**Fix.** A restored node [checks that each segment exists](bug-remounted-store-keeps-undetected-gaps.md), and so does `inspect`. A field in the checkpoint would have kept 0.6.0 from reading it.

**Test.** `a_restored_node_finds_each_segment_that_its_store_lacks` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** That check, once per restore.
