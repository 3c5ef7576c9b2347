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

**Open.** The bank of the credited or debited account has those bytes too, so it can renew the issuer's id. A validator cannot distinguish its credential from the issuer's.

## A second attempt at a rule

A model looked for a rule again before the release of version 3. It compared the options below by argument, and built none.

Take two runs with the same payment of day 0 and a window of 2 days. On day 2, one validator orders its expired bytes. In the first run the payer has sent them, and in the second that validator has copied them from the log.
On day 3, the payer sends the id under a new date. In the first run that is a retry, which must not settle. In the second it is a new payment, which should. Both logs have the same bytes, so every rule gives both the same outcome.
Withholding moves no money, and settling pays twice. A fix must therefore add evidence of the owner's sending to the log.

| Option | Verdict |
|---|---|
| Such a renewal withholds only a payment with the same payee and amount | An edited retry then pays twice, and a recurring payment is still withheld |
| A renewal counts once f + 1 lanes have ordered it | It is such evidence, since one of them has checked the credential. But the index needs a count of lanes for each id, each later rerun is stored 32 times on 64 validators, and anonymous access and issuers stay open |
| A credential signs the renewal | The full fix. It needs a new kind of transaction in both clients, and the ledger would have to verify credentials |
| Refuse an issuer's expired bytes from the account's bank | The issuer may use exactly that bank's credential, so its id would end early |
| Refuse all expired bytes of an issuer | The regression above. The id ends a window after the previous sending, and a retry under a new date then issues twice |

**Bound.** Expired bytes renew only while their business date is accepted, so no other party keeps an id beyond 2W days after that date.

**Tests.** The expected failures `a_validator_cannot_renew_an_id_without_its_owner` in `crates/ledger/tests/ledger/payment_ids.rs`, and `bank_of_the_credited_account_cannot_renew_an_issuers_id` in `crates/api/src/submission/screening.rs`.
