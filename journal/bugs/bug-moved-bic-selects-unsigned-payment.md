# A return paid the bank to which a BIC had moved

**Found by** a model that wrote none of the code.

**Symptom.** A payment of `vatrena pay` was delivered with its member's first BIC. That BIC moved to a member that had such a payment with the same id and quoted fields, and the return paid that member.

**Cause.** Any present id of a member confirmed its payment without a signed agent.

**Fix.** Only the id with which that payment is delivered confirms it, which is the member's first one.

**Open.** If the BIC becomes the new member's first id, both payments are delivered with it. A return that omits the former bank, against the manual, then selects the new member's, as it does with signed agents. [No gateway can tell](../limits-of-selection.md).

**Test.** `a_moved_bic_selects_no_payment_without_a_signed_agent` in `crates/payments/tests/rule/messages`, and the expected failure `a_moved_bic_selects_no_payment_of_a_bank_whose_first_id_it_is`.

**Cost.** After a member has changed its first id, a message about such a payment gets `PDNG` until it quotes the new one.
