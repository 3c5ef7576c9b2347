# The payee's bank can keep the payer's id in use

**Found by** a model that wrote none of the code, in a test of [the renewal by expired transactions](../claim-renewal.md). 0.6.0 does not have the bug.

**Symptom.** With a window of 2 days, the payee's bank resubmitted the expired bytes of a payment on day 2. On day 3, the payer's new payment with that id was withheld. No money moved wrongly.

**Cause.** An expired transaction renews its ids, and the ledger does not know who has submitted it.

**Fix.** open. Validators could refuse such a renewal from another member's credential, but each member runs a validator that can order it. Without the rule, an id can end before its promised time and pay twice, which is worse.

**Test.** `test_the_payees_member_cannot_renew_an_id_with_an_expired_transaction` in `clients/python/tests/test_answers.py`, an expected failure.
