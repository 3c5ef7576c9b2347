# A read can miss the newest block

**Found by** a model, in the argument for [the current height](../docs/feeds.md#how-the-current-height-is-proven). It was not reproduced on a network.

**Symptom.** One client holds a receipt, and another then gets a proven head or absence from before that block. A client's own high-water mark prevents this for its own receipts.

**Cause.** Two quorums may have only Byzantine signers in common. The correct signer of the read vouches for what it had finalized when the request arrived, and the newest block's finality may still be in flight to it.

**Open.** No fix was attempted. A larger quorum would make reads fail with f validators down. A signer could instead wait until earlier finality must have reached it, and note its height only then.
That adds at least Δ to every head and absence, and needs a proven bound from the first receipt of a block to its finality at every correct validator.

**Test.** `head_is_not_signed_while_the_finality_of_a_later_block_is_in_flight` in `crates/replica/src/assertions/tests.rs` is expected to fail.
