# A backward correction of all clocks stopped balance reads

**Found by** a model that wrote none of the code.

**Symptom.** After all clocks stepped back by 50 s, payments settled, but `vatrena balance` failed, and every node reported `healthy`.

**Cause.** Checkpoints follow the blocks' timestamps, which advanced by 1 ms per block while the log was dated ahead of the clocks.

**Fix.** The schedule of checkpoints is a function of the stored log, so it stays. Instead, the timestamps of such a log advance at a quarter of the clocks' rate (C1.4). The rule is a step per block and has no state; the limit on acceptances keeps a Byzantine leader below the clocks' rate. The finding `log_dated_ahead` reports the condition.

**Tests.** `timestamps_of_a_log_that_is_dated_ahead_advance_slower_than_the_clocks` in `crates/consensus/tests/cluster/clock_steps.rs`, which failed before the fix, and `log_that_is_dated_ahead_of_the_validators_clocks_is_reported`.

**Cost.** The clocks catch up in 4/3 of the lead, and an idle network finalizes a block every min(I, Δ/2) meanwhile. For the last 3 (skew + 14Δ) of the lead, about 5 s, the step is still 1 ms. It changes a voting rule, so all validators need it together.
