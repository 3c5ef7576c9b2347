# A forward correction of all clocks stopped service for 64 times the step

**Found by** a model that wrote none of the code.

**Symptom.** After all clocks stepped forward by 60 s, blocks were finalized, but every node refused reads and payments as too old, for 52 minutes.

**Cause.** Ledger time accepted a large step only after a period without finality. The assumption was that a wrong ledger time stops finality. When all clocks step together it does not, and empty blocks kept restarting the period.

**Fix.** A step is also accepted once it has lasted for `startup_timeout_ms` and for 1/100 of its size. That is the bound of a restart, so a wrong time source gains nothing that it did not have: it dates the log ahead by at most 100 times its own duration.

Serving by ledger time instead was rejected: clients judge answers by their own clocks, and payments would take effect long after their deadlines.

**Tests.** `step_of_all_clocks_is_followed_once_it_has_lasted_a_hundredth_of_its_size` in `crates/consensus/tests/cluster/clock_steps.rs` failed before the fix. `short_step_of_all_clocks_does_not_enter_the_log` keeps the protection. The simulator's bound on timestamps allows the new case, by the duration of each injected step.

**Cost.** A step of 60 s still stops service for 5 s, and one of an hour for 36 s. A quorum's wrong step that lasts that long enters the log; [such a log keeps serving](bug-future-timestamp-expires-payments.md).
