# A fork across a change left no evidence

Found by a model that wrote none of the code.

**Symptom.** Nodes that had finalized other blocks past a boundary stored the change, and then exited with status 1 at every start, without evidence.

**Cause.** A change was stored without comparing it with the chain. The block store noticed the conflict later, as an ordinary error.

**Fix.** A change is compared with the blocks at and around its boundary before it is stored, and at every start. A conflict is a fork whose evidence has the change. The own chain's certificate may be
of the ended epoch at a later height, so `evidence` tries each epoch's committee, the same for both proofs. With two committees, padding would pass for a fork.
The header of an offered snapshot was stored in the same way, and is compared too; only the comparison has a test there.

**Test.** `fork_across_a_change_has_valid_evidence_and_the_minority_chain_continues` in `crates/cli/tests/epoch_recovery`.

**Cost.** A new kind of proof in the evidence file.
