# The recovery with `min_clock_skew_ms` failed under the slowest clock

**Found by** a model that wrote none of the code. Another found [the same bug](bug-clock-skew-recovery-refused.md); that file has its cause, state, test and cost.
