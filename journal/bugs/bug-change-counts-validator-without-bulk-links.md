# A change counted on a validator without bulk links

**Found by** a model that wrote none of the code, at f416cba.

**Symptom.** With one of three bulk ports unreachable on an idle ledger, the suspension of another validator was accepted, and payments stopped.

**Cause.** The readiness check inferred working bulk links from a current state. Empty blocks need only the control plane.

**Fix and cost.** The same as for [a skewed clock](bug-change-counts-validator-with-skewed-clock.md).

**Test.** `change_whose_quorum_needs_a_closed_bulk_link_is_refused`.
