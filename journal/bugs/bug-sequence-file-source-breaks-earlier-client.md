# A client of 0.6.0 reported the settled rows of a file as duplicates

**Found by** a model that tested the upgrade.

**Symptom.** On a network with an id window, before the activation, this release paid a CSV file with sequences, and without dates or a batch id. Its unchanged rerun by 0.6.0 reported every row as `duplicate`.

**Cause.** [An earlier fix](bug-reruns-outlive-their-binding.md) changed the source of such rows without waiting for protocol version 3. Release 0.6.0 accepts only the source that it derives from the binding's holder.

**Fix.** The new source needs version 3. A rerun by this release accepts either.

**Test.** `an_id_window_changes_the_source_of_a_file_with_sequences_only_under_version_3` in `crates/payments/tests/rule/files.rs`.

**Cost.** Such a file from before the activation is recognized only within its window, like one that 0.6.0 paid. A later rerun pays nothing, since the sequences stay used.
