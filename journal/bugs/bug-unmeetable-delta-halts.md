# One permitted change of `delta_ms` halted the network permanently

Found by a model that wrote none of the code.

**Symptom.** With a control delay of 130 ms, a change from 200 to 100 ms was accepted. No block was finalized afterwards, so no change could revert it.

**Cause.** The only guard compared the new value with the old one, and Δ came only from the ledger.

**Fix.** `GetStatus` reports the measured delay and clock offset, and `change submit` refuses to lower a bound below them. Links can also slow down later, so `min_delta_ms` and `min_clock_skew_ms` in `node.toml` raise the values that the timers use until a change corrects them. Execution and the chain id never see them.

**Test.** `delta_below_the_measured_delay_is_refused` and `network_that_cannot_meet_delta_recovers_with_a_lower_bound` in `crates/cli/tests/change_guards`.

**Cost.** A validator that reports a false delay can block a lower Δ until it is suspended. The recovery needs every operator. No test runs validators with different clocks through it.
