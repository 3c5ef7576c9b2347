# A refused recall was delivered as cancelled

**Found by** a model that wrote none of the code.

**Symptom.** A camt.029 arrived with `CNCL` or `ACCR` beside its refusal, and a return of 0.01 EUR with `GrpRtr`.

**Cause.** Every sibling of the transaction was forwarded.

**Fix.** Only listed elements are forwarded, and both statuses are written. A group's reason and case move into the transaction.

**Test.** `a_follow_up_states_no_more_than_the_ledger_has_executed` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** None.
