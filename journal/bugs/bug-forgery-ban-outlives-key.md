# The ban of a forger's lane outlives the replacement of its key

**Found by** a model that wrote none of the code, with one lying validator.

**Symptom.** With a new key and the unchanged program, the validator accepted payments that nobody ordered for ten minutes.

**Cause.** The ban belonged to the lane, and a replay reported the forgery again.

**Fix.** The ban states the voting key that signed the batch, and applies only while that key is the lane's. No change has to clear it.

**Test.** `ban_of_a_forger_ends_with_the_replacement_of_its_key` in `crates/replica/src/bulk_plane/tests.rs`.

**Cost.** None.
