# A read can miss the newest block

**Found by** a model, in the argument for [the current height](../../docs/freshness.md). It was not reproduced on a network.

**Symptom.** One client holds a receipt, and another then gets a proven head or absence from before that block. A client's own high-water mark prevents this for its own receipts.

**Cause.** Two quorums may have only Byzantine signers in common. The correct signer of the read vouches for what it had finalized when the request arrived, and the newest block's finality may still be in flight to it.

**Open.** P3 and K2 still hold: they bound a read by the client's own high-water mark and by `max_answer_age`.
No fix is possible without a wait of Δ. A block with fast votes is finalized in the links' actual delays, and two correct validators on links of Δ have then heard nothing of it.
With f Byzantine ones they are a quorum, and cannot tell that run from one without the block, in which f others are down and they must sign. So each would have to wait Δ, note its lock, and sign once that height is final.
That adds Δ and a commit to every balance and absence, and so to every payment with a reference. It was not built.

**Test.** `head_is_not_signed_while_the_finality_of_a_later_block_is_in_flight` in `crates/replica/src/assertions/tests.rs` is expected to fail.

**Closed** in 0.6.0 by [the head proof](../freshness-lease.md).

**Deleted or renamed since.** `head_is_not_signed_while_the_finality_of_a_later_block_is_in_flight`, in 990426f5.
