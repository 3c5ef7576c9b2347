# A forwarded return quoted another payment's fields

**Found by** a model that wrote none of the code.

**Symptom.** A bank without a gateway sent a return with the `EndToEndId`, amount, date and debtor account of another payment, and the hub got all four.

**Cause.** The receiver compared some fields and forwarded the rest.

**Fix.** It writes the original's ids, amount, date and agents from the ledger, and each other quoted element from the original's own pacs.008. A pacs.008 whose document contradicts its details is reduced to the ledger's fields.

**Test.** `a_return_quotes_the_fields_of_its_original` and `a_document_with_other_customers_than_its_details_is_not_forwarded` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** The delivery of a follow-up also parses its original.
