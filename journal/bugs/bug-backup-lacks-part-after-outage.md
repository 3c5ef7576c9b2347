# A backup lacks a part after an outage of a directory store

**Found by** a model that wrote none of the code.

**Symptom.** `restore` found a part missing from the backup that a healthy node had reported.

**Cause.** The identity was checked only before the upload, so a part on the empty mount point counted as stored.

**Fix.** It is checked after each upload too.

**Test.** `a_backup_has_no_object_that_was_written_to_an_empty_mount_point` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** One request per 16 MiB.
