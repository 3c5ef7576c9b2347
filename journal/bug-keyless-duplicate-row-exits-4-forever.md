# A repeated transaction of a payer without a key makes every run exit with 4

**Open.** **Found by** a model that wrote none of the code, on real processes. It has no test yet.

**Symptom.** No rerun finishes. If their `InstrId`s are UUIDs, most settled rows of other payers are then `PDNG`.

**Cause.** `check_ids_are_used` fails without the key, and that sets the `stop_cause` of all payers.
