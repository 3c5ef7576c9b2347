# Damage that a read had found did not stop a removal

**Found by** a model that wrote none of the code.

**Symptom.** Reads of a batch failed on two validators, yet neither reported damage, and `change submit` removed its last holder.

**Cause.** The status and the check of a change counted only what the scan had found.

**Fix, tests and cost.** See [the same assumption across a restart](bug-restart-forgets-unrepaired-damage.md).
