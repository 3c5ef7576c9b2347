# A repeated sequence had no final outcome after the retention

**Found by** a model that wrote none of the code.

**Symptom.** With `id_retention_days`, a repetition or a lookup of a sequence ended as unknown after R + 1 days, even with a deadline.

**Cause.** The index forgot sequences as it forgets ids. An id's business date ends its repetitions first, but a sequence has no date.

**Fix.** The index keeps sequences for ever. Reading the payer's feed instead would need `read-own`, and time in proportion to the account's history.

**Still open.** Entries that versions up to 0.4.0 wrote still expire, until `sequence-index/` is deleted and rebuilt. No run records which version wrote its entries, so a node cannot tell a retired sequence from such a one, and reports neither as absent.

**Tests.** `test_forgotten_sequence_has_a_final_outcome`, and `paid_sequence_below_a_retired_gap_is_never_absent`. `retired_sequence_is_absent_on_a_network_that_forgets_ids` is expected to fail.

**Cost.** About 7 bytes of index per sequence for good, beside the 8 of the feed index.
