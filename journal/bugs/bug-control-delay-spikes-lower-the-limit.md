# Spikes of the control delay kept the bulk limit below the ledger's rate

**Found by** a model that wrote none of the code, on hosts that lost 40% of their CPU time, and then with 150 ms more control delay in every other second.

**Symptom.** A validator on a link of 3.2 times the ledger's rate was 27 s behind after 36 s. Its ingress limit moved between 5 and 40%, where the ledger needs 31%.

**Cause.** Every delay that ended counted as a queue that the cut had drained, and lowered the estimate to 96% of the delivered rate. The previous cut had limited that rate.

**Fix.** A delay that loses two thirds of its peak in one update has not measured the capacity, so its cut is undone. The same holds for one that begins while the traffic is well below the delivered rate.
An unused limit, which took a minute to return from 50%, grows slowly only for 20 s after the queue of a steady link. [The journal](../rate-control.md#telling-a-queue-from-other-delays) has the alternatives.

**Test.** `ledger_keeps_its_rate_under_periodic_spikes_of_the_control_delay`, `ledger_keeps_its_rate_under_spikes_of_any_period_and_noise`, `ledger_keeps_its_rate_on_a_host_whose_cpu_time_is_withheld`,
`gradual_delay_that_begins_at_a_low_rate_lowers_no_estimate` and `limit_returns_within_twenty_seconds_after_the_delays_of_a_starved_host`
in `crates/network/src/rate_control/tests`. With 12 validators as processes, the longest lag was 0.6 and 0.1 s.

**Cost.** A spike can cover the queue of an overloaded link. In the model, spikes of 1.5Δ raise the time in which that queue alone exceeds Δ from 5 to 11%. Spikes of up to Δ do not.
An overstated link whose floods are over 20 s apart starts each at the full configured rate.
