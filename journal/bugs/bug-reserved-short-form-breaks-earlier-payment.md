# A payment whose id had the text of a short form lost its id and its customers

**Found by** a model that wrote none of the code, testing the short forms.

**Symptom.** A pacs.008 that 0.6.0 had settled under the `TxId` `seq:2027:0001` was delivered without that id, accounts or names, and could not be returned. A new one got `RJCT FF01`.

**Cause.** Every such text was read as a short form, although any text of 35 characters can be a bank's own id.

**Fix.** Such an id is delivered as it is. A quoted short form is looked up under both readings, and selects a payment only if exactly one fits. A rarer prefix would only have moved the collision, and an escaped form does not fit into 35 characters.

**Open.** An instant payment with such an id is still rejected before money moves, because an answer finds its reservation by one key. A `TxId` of exactly 35 characters and the form `seq:1:+text` is always read as a shortened payer, so a message that quotes it gets 400.

**Tests.** `crates/payments/tests/rule/messages/short_forms.rs`.

**Cost.** One more lookup for a return, recall, refusal or status request that quotes a short form.
