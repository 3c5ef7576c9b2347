# A refusal revealed whether another member had used an id

**Found by** a model that wrote none of the code, in a test of [the refusal of another member's renewal](bug-other-bank-renews-id-with-expired-bytes.md). No release has the bug.

**Symptom.** With an id window, a credential with only `submit` signed an expired transaction with its own account, yesterday's date, and a guessed id of another member. It got `wrong_member` if that member had used the id today, and a refusal if not.

**Cause.** The validator refused only if the transaction would make an id last longer, and tested that before the authorization. It assumed that the submitter had the payer's bytes, but any account can sign a header that names another member.

**Fix.** The refusal depends only on the transaction, the time, the rules and the credential's member. Testing the authorization first would not have sufficed: the payee's bank would still have learned from the payer's bytes whether the payer had resent them today.

**Test.** `test_the_answer_to_another_member_does_not_reveal_whether_an_id_is_used` in `clients/python/tests/test_answers.py`.

**Cost.** A system that relays another member's expired bytes of an earlier date is refused even if their ids already last until today. A lookup still gives their status.
