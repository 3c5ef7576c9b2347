# A repeated sequence had no final outcome after the retention

**Found by** a model that wrote none of the code.

**Symptom.** With `id_retention_days`, a repetition or a lookup of a sequence ended as unknown after R + 1 days, even with a deadline.

**Cause.** The index forgot sequences as it forgets ids. An id's business date ends its repetitions first, but a sequence has no date.

**Fix.** The index keeps sequences for ever. Reading the payer's feed instead would need `read-own`, and time in proportion to the account's history.

At first a retired sequence stayed unknown, since a node could not tell it from one that a version up to 0.4.0 had dropped. Now lookups and merges keep those versions' entries too, and each run records whether it has all sequences.
The flag is a byte of the last page that was zero, so the format version stays. A run without it is complete if no merge has dropped an entry.

What a version up to 0.4.0 had already dropped stayed unknown in 0.5.0. A rebuild at the upgrade would run on all nodes at once, and pause every payment with an id.
Since 0.6.0 the incomplete run stays in service while the node reads its sequences from the log, and one merge adds them.
`retired_sequence_is_absent_after_an_earlier_version_has_dropped_entries` was the expected failure, and now passes.

**Tests.** `test_forgotten_sequence_has_a_final_outcome`, `paid_sequence_below_a_retired_gap_is_never_absent`, `retired_sequence_is_absent_on_a_network_that_forgets_ids`,
and `sequences_of_an_earlier_version_are_kept_and_complete_unless_it_has_dropped_entries`.

**Cost.** About 7 bytes of index per sequence for good, beside the 8 of the feed index.
