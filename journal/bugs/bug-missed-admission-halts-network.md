# A validator could not learn of an admission from the new member

Found by a model that wrote none of the code.

**Symptom.** One of three validators was down while a new member replaced another. When it returned, the third had crashed. It stayed in epoch 0 beside the new member in epoch 2, and nothing was finalized, with one fault.

**Cause.** A node accepted and asked only the members that it knew. Nothing let a current validator push a change, although a certified change needs no trusted sender.

**Fix.** While a validator is disconnected from a peer, it calls `Handover.OfferChange` on the members' API ports in turn. The call needs no credential. The caller first asks for the node's epoch, and sends the next change only
to the transport key of that epoch, so a stranger at that address learns nothing.

**Tests.** `validator_learns_an_admission_from_the_new_member` and `only_a_certified_change_is_accepted_from_a_stranger` in `crates/cli/tests/epoch_recovery`.

**Cost.** One more call without a credential. It reveals the epoch's number, and lets strangers cause 20 verifications of a certificate a second; a flood of them can delay a true offer. [A later fix](bug-state-transfer-misses-offered-change.md) covers a node in state transfer.
