# An index rebuild could select a batch with the signature of a retired key

Found by a model that wrote none of the code.

**Symptom.** Found by reading: a lane's owner signs one header before and after a key change, and a block orders the second copy. A node that has only the first one intact indexed it in a rebuild.

**Cause.** The rebuild selects by id, which does not cover the signature. No other invalid signature is ever stored.

**Fix.** It skips a copy that an earlier key of its lane has signed.

**Test.** `a_rebuild_indexes_no_copy_with_the_signature_of_a_retired_key` in `crates/storage/tests/storage/rebuild.rs`.

**Cost.** In a rebuild, one signature verification per batch and earlier key, only in lanes whose key has changed.
