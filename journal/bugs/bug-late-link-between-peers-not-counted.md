# The status ignored a late link between two other validators

**Found by** a model that wrote none of the code.

**Symptom.** With 100 ms added between members 1 and 2 at Δ = 50 ms, member 0 reported "2 more may fail". After two stops, nothing was finalized.

**Cause.** Validators reported their missing links to each other, but not their late ones.

**Fix.** A link on which most messages of the last one or two seconds missed Δ is reported like a missing one, in the same message. So is one that has been silent for 2Δ, which the first fix missed, since none of no messages is late. A report about the link to the observer counts too, if the observer sees no fault on it. The page counts both ends as unknown after 3 s + 20Δ, which hides the reports around a restart. `--check-stop` counts them at once, since a refused check is simply repeated.

**Test.** `late_link_between_two_other_validators_lowers_the_spare_count` in `crates/cli/tests/monitoring/tolerance.rs`, and `stop_is_refused_beside_a_silent_bulk_link_or_a_link_that_a_peer_has_just_reported` in `crates/node/src/operator/diagnosis/tests.rs`.

**Cost.** Beside a validator that is late to everyone, a node of 0.6.0 shows the upgraded ones as unknown.
