# A paid sequence below a retired gap was reported as absent

**Found by** a model that wrote none of the code.

**Symptom.** With `id_retention_days`, a lookup without a nonce returned an absence once the index had dropped the entry.

**Cause.** Below a retired gap, the account cannot tell paid sequences from retired ones, and the node took that for unused.

**Fix.** On such a network, the lookup fails and says that the sequence is retired or forgotten.

**Tests.** `paid_sequence_below_a_retired_gap_is_never_absent`.

**Cost.** There, a retired sequence has no provable absence.
