# A resumed validator attests a batch that it has discarded

**Found by** a model that wrote none of the code, with one lying validator.

**Symptom.** A block ordered a batch with a retired key, which no node accepts. Execution stopped for good.

**Cause.** `Held` stated no epoch, and relied on a `HoldingsReset` in the same queue. A new control plane assumed that it had seen that reset, and nothing drains the queue of a suspended member.

**Fix.** Each `Held` states its epoch, and `HoldingsReset` is deleted. `Acknowledged`, which travels the other way, states its epoch too: a late one covered a batch that was sealed again at the same height.
Proposals need no check of the owner's status, since every availability certificate has a correct attester of its epoch.

**Test.** `resumed_validator_acknowledges_only_the_holdings_of_its_epoch` in `crates/replica/tests/control_plane.rs`, `acknowledgement_of_an_ended_epoch_does_not_cover_a_batch_that_is_sealed_again` in `crates/replica/src/bulk_plane/tests.rs`, and the node simulator's `stale-holding`, which failed in 4 of 4 seeds without the check.

**Cost.** None.
