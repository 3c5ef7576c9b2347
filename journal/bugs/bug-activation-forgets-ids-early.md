# The activation forgot the ids of the window's last two days

**Found by** a model that wrote none of the code.

**Symptom.** After the activation, a batch that was paid three days earlier was paid again, although the window was four days.

**Cause.** One value was both the first accepted business date and the expiry of claims. The activation put it two days ahead, which ended each earlier claim whose last day was today or tomorrow.

**Fix.** A network under version 1 goes directly to version 3, whose activation renews every claim in force. `Rules::compute_claim_horizon` is now the expiry of claims, in execution, lookups and both clients. A network that has activated version 2 keeps its log, in which those claims have ended. The Python client also dated an earlier claim R + 1 days ahead instead of 2R + 2, and so refused the receipts of the second half.

**Test.** `every_outcome_agrees_with_the_reference` in `crates/execution/src/tests/id_histories.rs`; `committed_rule_vectors_are_current`, whose vectors Python shares; and `test_claim_of_an_earlier_release_lasts_two_retention_periods`.

**Cost.** The earlier claims last one window after the first horizon.
