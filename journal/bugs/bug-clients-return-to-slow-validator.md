# Clients returned to a validator without spare CPU time as soon as every quorum needed it

**Found by** a model that wrote none of the code.

**Symptom.** One validator had only the CPU time for replication. When f others crashed, its clients' load rose from 0 to 5,000-6,900 payments a second, and the network fell to 71-91% of the load, with a commit p50 of 1.5 to 2.6 s.

**Cause.** Clients compare lanes. With exactly a quorum, all lanes wait for the slow validator, so its own no longer looks worse. It refused payments only at a lag of about 9 s.

**Fix.** While a stored block has waited over 0.5 s and a block interval for execution, the validator's settlement window is only its commit window, which shrinks its lane to the minimum; see [the decision](../admission-by-settlement.md). In one run of the same fault, it accepted 642 a second after the crash, the network ordered the whole load, and the worst second's p50 was 309 ms.

**Test.** `validators_that_are_all_short_of_cpu_time_keep_their_executors_busy` in `crates/load-control/tests/closed_loop/main.rs`, and `execution_is_late_by_the_wait_of_a_stored_block_and_not_by_their_number` in `crates/load-control/src/admission.rs`.

**Cost.** If all executors pause for over half a second, payments are refused until they resume, instead of committed.
