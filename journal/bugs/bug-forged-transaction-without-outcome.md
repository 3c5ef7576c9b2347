# A reader of the log without outcomes saw forged transactions

**Found by** a model that wrote none of the code, in the manual.

**Symptom.** `VerifiedBlock::iter_transactions` returned a transaction with a forged signature, which a Byzantine validator had ordered, like any other.

**Cause.** Since 0.6.0, signatures are verified before execution and not before ordering. Only the outcome `wrong_key` marked a forgery.

**Fix.** Without outcomes, that method verifies the signatures and omits the forged transactions. The commands and the Python client always read outcomes. The bytes stay in the batch, whose digest the block certifies; keeping them out would put every signature check back before the commit.

**Test.** `forged_transaction_is_returned_only_with_its_outcome` in `crates/client/src/log_reader/block.rs`.

**Cost.** One batch verification per call, for a block without outcomes.
