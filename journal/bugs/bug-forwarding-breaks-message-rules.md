# Forwarding repeated the settlement date and dropped elements

**Found by** a model that wrote none of the code, testing the forwarding under the ledger's fields.

**Symptom.** A pacs.008 with `IntrBkSttlmDt` only in `GrpHdr` arrived with it in the transaction too, which ISO 20022 forbids. Follow-ups lost `OrgnlEndToEndId` `NOTPROVIDED`, and a camt.029 the compensation and charges in its root.

**Cause.** The date was always added to the transaction, the ledger stores `NOTPROVIDED` as no id, and the list of forwarded root elements lacked `RsltnRltdInf`.

**Fix.** The ledger's date replaces the stated ones, and is added only if there is none. The other elements are kept.

**Tests.** `a_date_of_the_group_is_not_repeated_in_the_transaction` and `a_follow_up_keeps_an_id_that_is_not_provided_and_the_charges_of_its_root` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** None.
