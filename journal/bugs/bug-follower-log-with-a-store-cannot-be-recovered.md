# The recovery from a follower's log fails if that follower has a store

**Found by** a model that wrote none of the code.

**Symptom.** After the documented copy of `data/`, `inspect` or `decide` refused, and repeated that advice.

**Cause.** The procedure assumed that `data/` has the whole log.

**Fix.** The procedure and the three messages include a copy of the store, which the validator then takes over. Validators still fetch nothing from followers.

**Test.** `a_validator_takes_over_copies_of_the_disk_and_the_store_of_a_follower` in `crates/storage/tests/storage/store_checks.rs`.

**Cost.** The copy takes as long as the store is large.
