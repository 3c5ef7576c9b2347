# A return paid the bank to which a BIC had moved

**Found by** a model that wrote none of the code.

**Symptom.** A payment of `vatrena pay` was delivered with its member's first BIC. That BIC moved to a member that had such a payment with the same id and quoted fields, and the return paid that member.

**Cause.** Any present id of a member confirmed its payment without a signed agent.

**Fix.** Only the id with which that payment is delivered confirms it, which is the member's first one.

That left the case in which the BIC becomes the new member's first id, and the one of two signed agents. A return that omitted the former bank selected the new member's payment, because today's directory was taken for that of the payment.
From protocol version 3 on, the ledger [records the former owners](../limits-of-selection.md#a-moved-bic) of each id. The gateway looks the ids up at those too, and answers `PDNG` with the former bank's name if one may have the payment.

**Open.** Of the moves before version 3, a gateway knows only those from the member that the genesis file names.

**Test.** `a_moved_bic_selects_no_payment_without_a_signed_agent`, `a_moved_bic_selects_no_payment_of_a_bank_whose_first_id_it_is` and `a_return_names_its_bank_if_both_owners_of_a_bic_have_used_its_id` in `crates/payments/tests/rule/messages`.
`a_return_with_a_moved_bic_pays_nobody_if_both_owners_have_used_its_id` runs real gateways. The random search no longer excuses a missing former bank.

**Cost.** After a member has changed its first id, a message about such a payment gets `PDNG` until it quotes the new one.
A gateway reads one more account with the directory. A message that names its debtor agent only by a moved id takes a further lookup per former owner, which is f + 1 calls if it is denied. That includes answers to instant payments.
