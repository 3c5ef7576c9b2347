# One unreadable object stops the uploads and `restore`

**Found by** a model that wrote none of the code.

**Symptom.** After a bad sector in a directory store, or a power loss of an S3 server, the node never connected again, and `restore` failed beside three intact checkpoints.

**Cause.** Only a wrong checksum or an absent object counted as damage. Every other error counted as an outage of the whole store.

**Fix.** A bad sector is damage. So are two failed reads while the identity is readable, but only of an object that can be replaced or whose loss is reported. `inspect` still fails on such a listed segment, and names it.

**Test.** `no_single_unreadable_object_stops_the_uploads_or_a_restore` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** A very unreliable store may get an intact segment again.
