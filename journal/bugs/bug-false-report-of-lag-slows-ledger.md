# One false report of lag held the ledger to 60% of the paced rate

**Found by** a model that wrote none of the code.

**Symptom.** With an offered load of 85% of the paced rate, one of seven validators reported height 0, and a fifth fewer bytes were ordered.

**Cause.** The limit for a block that one validator lacks was that for a block that f lack. It was chosen when victims of withheld batches wasted much of their input.

**Fix.** A block that only an eighth of the validators lack, or one of at least four, is released at 85%. Such a report cannot be told from a true one, so the remainder stays free for a catch-up.

**Test.** `one_false_report_of_lag_does_not_slow_the_ledger` in `crates/lanes/tests/lagging.rs`. `lag_of_a_single_victim_stops_growing` shows that a true report still bounds the lag: it stays below 2 s.

**Cost.** Under overload, a laggard has 15% of its link for catching up, instead of 40%. **Not fixed:** more liars still hold the ledger to 60%, and f that imitate starvation to 10 or 20%. A holder [sees the same messages](bug-withheld-bodies-stall-settlement.md) when they are victims. `f_validators_that_imitate_starvation_do_not_slow_the_ledger` is the expected failure: three of seven leave 57% of a load of 28% of the paced rate.

**In 0.8.0,** [result certificates release the windows](../certified-windows.md), which ends this.
