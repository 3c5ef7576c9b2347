# The payee's bank can keep the payer's id in use

**Found by** a model that wrote none of the code, in a test of [the renewal by expired transactions](../claim-renewal.md). 0.6.0 does not have the bug.

**Symptom.** With a window of 2 days, the payee's bank resubmitted the expired bytes of a payment on day 2. On day 3, the payer's new payment with that id was withheld. No money moved wrongly.

**Cause.** An expired transaction renews its ids, and the ledger does not know who has submitted it.

**Fix.** A validator refuses an expired transaction that may renew its ids, unless the credential is of the member that owns them. It does not answer from the log instead:
f + 1 such answers would report a sending that has renewed nothing, and the id could then pay twice.

**Open.** A Byzantine validator can still order those bytes, and so does one with `anonymous_access`, which ignores credentials. No rule of the ledger was found that is better:

| Option | Verdict |
|---|---|
| No renewal by expired bytes | An id ends before its promised time, and pays twice |
| Only in the lane of the owner's validator | No resending of stored bytes gets a status while that one validator is down |
| A fresh signature of the owner | Stored bytes come without a key, so it needs a new kind of transaction that a credential signs |

**Test.** `test_the_payees_member_cannot_renew_an_id_with_an_expired_transaction` in `clients/python/tests/test_answers.py`. Its first version ran with anonymous access, and remains as the expected failure `test_the_payees_member_cannot_renew_an_id_under_anonymous_access`.

**Cost.** A system that relays another member's expired bytes of an earlier date gets a refusal instead of their status. A lookup still gives it.

## The fix refused an issuer's own resending

**Found by** a model, in a reading of that fix. No release has the bug.

**Symptom.** An expired `Issue` or `Redeem` of an earlier date was refused and did not renew its ids, unless the index of the credential's member equaled that of the currency.

**Cause.** The check took the header's `member` for a member's index. For an issuer's ids, it is the index of the currency.

**Fix.** The check skips the issuers' namespace, since an issuer has no member and submits with any member's credential. It still does not read the used ids. Any other signer of that namespace gets `wrong_member`.

**Test.** `expired_resending_of_an_issuer_renews_its_ids_under_any_credential` in `crates/api/src/submission/screening.rs`.

**Open.** The bank of the credited or debited account has those bytes too, so it can renew the issuer's id, by a reading of the code. A validator cannot distinguish its credential from the issuer's.
