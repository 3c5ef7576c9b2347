# A node deletes both of its backups after failed reads of their lists

**Found by** a model that wrote none of the code.

**Symptom.** After 503s for `backups/`, the node deleted every object in `parts/`, and stayed healthy. No release had this bug.

**Cause.** Two failed reads counted as the loss of a list, whose parts were then unused.

**Fix.** A failed read ends the search for unused objects. Only a missing or damaged list makes its parts unused.

**Test.** `failed_reads_of_the_lists_of_backups_delete_no_part` in crates/storage/tests/storage/store_requests.rs.

**Cost.** Unused objects stay until the next backup.
