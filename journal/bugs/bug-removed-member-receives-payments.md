# A removed member got new batches from a validator that had replaced its disk

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** The node of a removed member stored the payments that clients sent through that validator after the removal.

**Cause.** It was a source of that validator, to hand the previous epoch over. Its requests were dropped, but the lanes pushed new batches to every source.

**Fix, test and cost** are those of [the abort that had the same cause](bug-replaced-node-aborts-backfilling-validator.md).
