# A restored state file gave two payments one sequence

**Found by** a model that wrote none of the code.

**Symptom.** One payment ended as unknown, the state file was restored, and an equal payment drew the same sequence. The retry of the first reported the second's receipt.

**Cause.** A sequence that is proven unused was taken to be free. One that is handed out and not yet consumed is unused too.

**Fix.** The next sequence of a run has a token, an empty file in `/dev/shm`. Only the command that deletes it continues the run, and no copy or snapshot of a disk has it.
An earlier fix compared the file's timestamps, which a snapshot keeps.

**Still open.** A snapshot of the machine's memory has the token too. The retries of the two payments are then the same command, so no comparison of receipts can tell them apart; only distinct sequences can.
Two identical machines get those from randomness, which costs the account one of its 65,536 ranges per payment, or from a reservation on the ledger, which doubles the transactions.
Two more designs were considered, and not built. A local record of each generated attempt's nonce would let the retry recognize another's receipt, but the second resumption discards that record, and a retry on another machine never has it.
A token that expires by the ledger's clock would need that reservation only after a pause, but misses two resumptions within its lifetime, and adds a rejected entry to the feed for each occasional payment.

**Tests.** `copied_state_files_never_repeat_an_unconsumed_sequence` and `disk_snapshot_never_repeats_an_unconsumed_sequence`. `memory_snapshot_never_repeats_an_unconsumed_sequence` is expected to fail.

**Cost.** A new range per payer after each reboot or copy, in each container with its own `/dev/shm`, and after a command of 0.4.0 has drawn a sequence.
The token of an abandoned run once stayed until a reboot. A new run now deletes those that have been idle for a week (`only_stale_tokens_are_removed`).

**Deleted or renamed since.** `copied_state_files_never_repeat_an_unconsumed_sequence`, `disk_snapshot_never_repeats_an_unconsumed_sequence`, `memory_snapshot_never_repeats_an_unconsumed_sequence`, `only_stale_tokens_are_removed`, in 658abfb4.
