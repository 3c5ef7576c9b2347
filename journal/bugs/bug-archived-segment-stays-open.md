# Archived segments of headers and results stayed allocated

**Found by** a model that wrote none of the code.

**Symptom.** Their space was not free until the store next read from the disk, up to ten minutes later.

**Cause.** Only the batch store closed its cached descriptors on a timer. The test showed a second cause in all three stores: the descriptors of the scan at start-up were never closed.

**Fix.** The scan's thread does that for the other two stores, and start-up closes its own.

**Tests.** `idle_descriptors_of_segments_are_closed` in `crates/cli/tests/scan.rs`.

**Cost.** None.
