# `recovery apply` succeeds while a volume of the log is not mounted

**Found by** a model that wrote none of the code.

**Symptom.** With `data/blocks` unmounted, `apply` kept no block. After the volume was mounted, the headers that the report had supplied stayed set aside, and the network did not serve.

**Cause.** `apply` took an absent directory for a lost one, and did not know what the report had.

**Fix.** A report's directory id covers the stores that were absent. `apply` refuses a node that lacks any other, unless `--abandon-unreported` is passed. The formats are unchanged. A first version refused every absent store, which broke the recovery of a node that has lost its headers.

**Test.** `decision_is_not_applied_while_a_volume_of_the_log_is_absent` in crates/node/tests/recovery/main.rs.

**Cost.** A follower, or a validator without a report, that has lost one of those directories needs the option.
