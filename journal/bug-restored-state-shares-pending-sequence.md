# A restored state file gave two payments one sequence

**Found by** a model that wrote none of the code.

**Symptom.** One payment ended as unknown, the state file was restored, and an equal payment drew the same sequence. The retry of the first reported the second's receipt.

**Cause.** A sequence that is proven unused was taken to be free. One that is handed out and not yet consumed is unused too.

**Fix.** `client.toml.attempts` holds the creation and modification times of the state file. A copy has others, and abandons its runs.

A snapshot of the disk keeps those times, and remains open: it is identical to the original, so only a random sequence per payment would tell them apart, and each of those costs the account a range.

**Tests.** `copied_state_files_never_repeat_an_unconsumed_sequence`. `disk_snapshot_never_repeats_an_unconsumed_sequence` is expected to fail.

**Cost.** A second write per update of the state file. A new range per payer after each copy, and after a command of 0.4.0 has written the file.
