# A status request about returns got the `ACSC` of payments

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.028 with an `OrgnlGrpInf` for each of two pacs.004 got the statuses of the payments with the returns' ids. So did one that named `pacs004` or pacs.009. Several groups also bypassed the comparison of `TxSts` with `GrpSts`.

**Cause.** Several groups counted as none, and any unknown type as a payment.

**Fix.** The groups that may describe a transaction must name one type, in any spelling. Another type of ISO 20022 refuses the message, and so does a status that all of them contradict.

**Test.** `the_type_of_the_original_counts_in_every_group_and_spelling` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** None.
