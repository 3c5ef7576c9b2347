# A rerun withheld a cancelled row and its correction

**Found by** a model that wrote none of the code.

**Symptom.** A message had a row with a cancelled UETR, and a repetition of it. The row was `RJCT`, but `PDNG` in a rerun. Its correction under a new UETR was then withheld too.

**Cause.** The repetition got the marker of a paid transfer, since any use of the original's id counted as a possible payment. That became visible when [cancelled rows began to read markers](bug-cancellation-overrides-marker.md).

**Fix.** An original that is a cancelled row of the same file counts as unsent, so the marker does not withhold it.

**Test.** `the_repetition_of_a_cancelled_row_does_not_withhold_it_or_its_correction` in `crates/cli/tests/payment_cases/reused_ids.rs`.

**Cost.** No further read or commit.

**Deleted or renamed since.** `the_repetition_of_a_cancelled_row_does_not_withhold_it_or_its_correction`, in 8dd6f8ff.
