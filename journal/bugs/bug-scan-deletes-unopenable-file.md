# The scan deleted intact files that it could not open

**Found by** a model that wrote none of the code.

**Symptom.** In a process without free descriptors, the scan deleted snapshots and runs of the feed index, and reported other files as damaged.

**Cause.** Every failed read counted as damage.

**Fix.** Only a missing or truncated file, `EIO` or a wrong checksum is damage. After any other failure, the next pass verifies the file.

**Tests.** `crates/storage/tests/descriptors.rs`.

**Cost.** None.
