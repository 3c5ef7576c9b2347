# After a BIC had moved, a return paid its new owner

**Found by** a model that wrote none of the code.

**Symptom.** Two banks had used one `TxId`, and a BIC moved from the first to the second. A return that quoted it paid the second bank.

**Cause.** Today's directory selected the member, and any payment of that member then matched.

**Fix.** The directory only proposes members. A quoted agent must be the signed one, a branch or the head office of it, or another id in the payment's document. Otherwise the message gets `PDNG`, and uses no id. `InstdAgt` or `Assgne` names the former bank.

**Test.** `a_moved_bic_selects_no_payment_of_its_new_owner` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** A hub that quotes another BIC of the right bank than the payment had gets `PDNG`.
