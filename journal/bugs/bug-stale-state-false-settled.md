# With a restored state file, a retry reported another payment

**Found by** a model that wrote none of the code.

**Symptom.** `pay` drew a sequence that an equal payment had used, and lost its reply. The advised repetition with that sequence reported the earlier payment as settled.

**Cause.** A generated sequence was offered as the idempotency key without a check.

**Fix.** The next sequence of a run is used only if it is proven unused. Otherwise, also after an error or 5 s, the command starts a run at a random number, which needs no lookup. `--approve-with` does the same. Two clones that draw one sequence at the same moment are still told apart only if the reply arrives.

**Tests.** `restored_state_file_never_offers_a_used_sequence_for_a_retry`.

**Cost.** One signed absence per command without a sequence, and a new range after each failed one.
