# A pacs.008 was forwarded with another date than the ledger's

**Found by** a model that wrote none of the code.

**Symptom.** The hub got the sender's `IntrBkSttlmDt`, acceptance time, settlement method and second agent ids. A payment whose date came from `CreDtTm` arrived without one, and a return with the booking day was rejected.

**Cause.** Only the amount, the ids and the agents were compared.

**Fix.** The gateway writes those fields from the ledger, and always states the date.

**Test.** `a_payment_is_delivered_with_the_date_the_agents_and_the_times_of_the_ledger` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** A name, an address or a second id in `DbtrAgt` moves to a `SplmtryData`.
