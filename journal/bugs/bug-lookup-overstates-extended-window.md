# `lookup` denied a payment inside the period that it stated

**Found by** a model that wrote none of the code.

**Symptom.** After the id window was raised from 1 to 30 days, `lookup` said that no payment had used an id "in the last 30 days", although one had three days earlier.

**Cause.** The period came from the present window, but the horizon never moves back.

**Fix.** `lookup` and the `payment` commands name the first day whose ids the network still has, if any epoch has had a window.

**Test.** `lookup_states_an_absence_only_for_the_days_that_the_network_remembers` in `crates/cli/tests/payment_ids.rs`.
