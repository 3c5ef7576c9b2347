# `restore` refuses a validator's store of 0.6.0 after a change of its key

**Found by** a model that wrote none of the code.

**Symptom.** `restore` exited with 1: "it belongs to validator 1, and this is another node". No release had this bug.

**Cause.** The owner was checked before the backup was read. In a store of 0.6.0, only the backup has the change that names the new key.

**Fix.** The inspection of a store also reads the changes of its backups.

**Test.** `changes_of_a_store_without_their_objects_come_from_its_backup` in `crates/node/tests/recovery/stores.rs`.

**Cost.** About three more requests per command.
