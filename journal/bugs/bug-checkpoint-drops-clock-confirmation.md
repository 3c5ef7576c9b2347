# A checkpoint of the write-ahead log dropped `confirm-clock`

**Found by** a model that wrote none of the code. **Fixed.** Reproduced on the consensus machine, not on real processes.

**Symptom.** An hour after its last block, a validator with a confirmed clock started at once. It rewrote its log, restarted before any new block, and then waited 30 s.

**Cause.** `build_checkpoint` omitted `ClockConfirmed`, as if a newer block always preceded a checkpoint. The first start in an epoch writes one at once, and so does a start with a log that is due for compaction.
The checkpoint restates each of the eight other kinds of record.

**Fix.** It keeps the confirmation, unless that is over ten minutes ahead of the wall clock. Such a confirmation was wrong, and keeping it would disable the check until that time.

**Tests.** `checkpoint_keeps_a_clock_confirmation` failed without the fix. `checkpoint_drops_the_confirmation_of_a_clock_that_was_far_ahead` covers the exception.

**Cost.** One record of 10 bytes per checkpoint, in the existing format.
