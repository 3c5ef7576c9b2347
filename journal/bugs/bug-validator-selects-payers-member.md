# One validator selected the member of a payer

**Found by** a model that wrote none of the code.

**Symptom.** While a member was inactive, a Byzantine validator made every `pay` with an id under the scope `submit` end with `wrong_member`.

**Cause.** The command took one node's proof of an absence as the confirmation of a candidate key and member. A faulty node can obtain that proof for any candidate.

**Fix.** `Client::confirm_payer` asks every node, and needs a quorum of answers or a quorum of denials.

**Tests.** `faulty_minority_neither_confirms_nor_denies_a_payer`.

**Cost.** One lookup per validator and candidate, only if the payer is unreadable and a member is inactive or a key is pending.
