# A validator that drops a corrupt unordered batch counts as correct

**Found by** a model that wrote none of the code, by reading.

**Symptom.** A start dropped a corrupt unordered batch, which the validator may have attested, and did not set the mark of a lost disk. A missing segment with the same batch set it.

**Cause.** The check before the start looked only for missing segments.

**Fix.** It also reads the unordered batches that the last checkpoint lists. A corrupt batch after that checkpoint, so of about the last second, cannot be told from a torn write, and sets no mark.

**Test.** `corrupt_unordered_batch_counts_as_lost` in `crates/storage/tests/storage/batch_store.rs`.

**Cost.** A start reads those batches twice.
