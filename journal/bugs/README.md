# Bug records

Each file records one bug: its symptom, its cause, the fix, its test and its cost. A record describes the code at its time, so it may name a command, a file or a test that no longer exists.
The [known issues](../../docs/known-issues.md) list the bugs that are open today.

This index groups the records by cause. The groups are model-labelled, from each record's name and title, and a record is in only one group. The record itself has the exact cause.

| Cause | Records |
|---|---|
| [Payment identity was inferred by the client](#payment-identity-was-inferred-by-the-client) | 106 |
| [A status did not follow from a proof](#a-status-did-not-follow-from-a-proof) | 106 |
| [Input was misread](#input-was-misread) | 49 |
| [Data or programs of an earlier release were overlooked](#data-or-programs-of-an-earlier-release-were-overlooked) | 37 |
| [The manual recovery kept or removed the wrong files](#the-manual-recovery-kept-or-removed-the-wrong-files) | 50 |
| [The state of an archive was inferred from visible files or failed reads](#the-state-of-an-archive-was-inferred-from-visible-files-or-failed-reads) | 73 |
| [Damage was missed, forgotten or repaired wrongly](#damage-was-missed-forgotten-or-repaired-wrongly) | 38 |
| [An answer was trusted without a quorum or a proof of freshness](#an-answer-was-trusted-without-a-quorum-or-a-proof-of-freshness) | 32 |
| [Wall clocks and block timestamps were assumed to agree](#wall-clocks-and-block-timestamps-were-assumed-to-agree) | 10 |
| [A change counted on a validator that could not serve](#a-change-counted-on-a-validator-that-could-not-serve) | 15 |
| [Code assumed a fixed committee, or missed a change](#code-assumed-a-fixed-committee-or-missed-a-change) | 54 |
| [A scope or a revocation was not enforced, or a scope did not suffice](#a-scope-or-a-revocation-was-not-enforced-or-a-scope-did-not-suffice) | 30 |
| [Memory, disk space or a quota was unbounded or shared unfairly](#memory-disk-space-or-a-quota-was-unbounded-or-shared-unfairly) | 57 |
| [A timeout, a rate or a protocol rule did not cover slow or Byzantine peers](#a-timeout-a-rate-or-a-protocol-rule-did-not-cover-slow-or-byzantine-peers) | 74 |
| [Monitoring missed or misattributed a fault](#monitoring-missed-or-misattributed-a-fault) | 39 |
| [Local keys, state files or output were handled unsafely](#local-keys-state-files-or-output-were-handled-unsafely) | 31 |
| [Other and unknown causes](#other-and-unknown-causes) | 19 |

## Payment identity was inferred by the client

A client concluded from lookups, reservations and markers whether a payment was a repetition. [The ledger decides that](../ids-in-the-ledger.md) since 0.6.0.

- [The marker of an added id went to the wrong transfer](bug-added-id-marks-wrong-transfer.md)
- [With id retention, a batch id lapsed before the ids of its rows](bug-batch-id-lapses-before-rows.md)
- [With retention, a payer's marker was forgotten before its batch](bug-batch-marker-forgotten-early.md)
- [A batch that gained an id column was paid again](bug-batch-that-gains-ids-is-paid-again.md)
- [After a lost keyring, a batch that gained an id column was paid again](bug-batch-with-added-ids-paid-again-after-lost-keyring.md)
- [A batch that gained an id column was still paid again after it was saved again](bug-batch-with-added-ids-still-paid-again.md)
- [A UUID of 32 digits in braces was paid again as a UETR](bug-braced-unhyphenated-uuid-paid-twice.md)
- [The cancellation of another payment rejected a paid transfer](bug-cancellation-overrides-marker.md)
- [A cancelled id hid the payment that had settled under the other one](bug-cancelled-added-id-hides-settled-payment.md)
- [Concurrent runs with one id as `TxId` and as `InstrId` both paid](bug-concurrent-moved-id-paid-twice.md)
- [`vatrena pay` and a concurrent run with its reference in another field both pay](bug-concurrent-pay-moved-id-paid-twice.md)
- [With retention, a concurrent rerun reported the file's own rows as duplicates](bug-concurrent-rerun-reports-duplicates.md)
- [Two versions with a UUID as their `InstrId` withheld each other for good](bug-concurrent-versions-both-withheld.md)
- [A retry was settled by the payment of a copied state](bug-copies-generate-one-sequence.md)
- [Linked rows of a file can all stay unpaid](bug-corrected-group-withheld.md)
- [A paid CSV file could not be rerun after a change of a BIC](bug-csv-rerun-refused-after-bic-change.md)
- [A duplicate stayed `PDNG` from its 32nd attempt](bug-duplicate-withheld-after-32-attempts.md)
- [A new row takes the `InstrId` of a settled row of its file](bug-earlier-row-takes-settled-rows-instrid.md)
- [`find_payment` did not find a reference that is a UUID in braces or a URN](bug-find-payment-braced-reference-unknown.md)
- [`find_payment` returned `None` for a reserved UETR](bug-find-payment-none-for-reserved-uetr.md)
- [A growing file reported its paid rows as duplicates once an empty column gained a value](bug-growing-file-empty-column-withheld.md)
- [The paid rows of a growing file are withheld when its title changes](bug-growing-file-ignored-title-withheld.md)
- [A rejected row was paid after a version was withheld for it](bug-id-model-unsent-original.md)
- [A batch paid with `--ignore-title` was refused once its empty column was ignored](bug-ignored-title-batch-refused-with-ignored-column.md)
- [A paid `InstrId` was paid again as a `TxId` or `payment_id`](bug-instrid-moved-to-txid-paid-twice.md)
- [A file with an invalid row settled the rows of the next one](bug-invalid-row-gives-file-a-shared-source.md)
- [An invalid transaction withheld its correction in the same file](bug-invalid-row-withholds-its-correction.md)
- [An id with an invisible character was paid again](bug-invisible-character-pays-twice.md)
- [A run without the payer's key confirmed an added id without reserving it](bug-keyless-rerun-added-id-paid-twice.md)
- [A lapsed reservation withheld an unpaid row](bug-lapsed-reservation-withholds-unpaid-row.md)
- [Two versions with a lapsed UUID were both paid](bug-lapsed-uuid-paid-twice.md)
- [A row that was withheld after the submissions did not reserve its `InstrId`](bug-late-withheld-row-instrid-unreserved.md)
- [`lookup --reference` answered with another bank's payment](bug-lookup-returns-other-banks-payment.md)
- [The marker of a reused id withheld another payer's transfer](bug-marker-withholds-other-payers-transfer.md)
- [`--dry-run` misses an `InstrId` that moves within one file](bug-moved-instrid-in-one-file.md)
- [A recurring row is withheld after 2R + 2 days](bug-new-marker-withholds-recurring-row.md)
- [The payee's bank can keep the payer's id in use](bug-other-bank-renews-id-with-expired-bytes.md)
- [After Ctrl-C, a row was withheld by the marker of its own run](bug-own-marker-withholds-interrupted-row.md)
- [A partial cancellation skipped the markers of a row](bug-partial-cancellation-skips-marker.md)
- [Python reserved no added id after the deadline](bug-python-deadline-added-id-paid-twice.md)
- [Python missed the marker of an id with U+FF9E, and paid twice](bug-python-misses-marker-of-non-ascii-id.md)
- [Python's `send_payment` paid a UUID again in another field](bug-python-moved-uuid-paid-twice.md)
- [Defects that random resendings still show](bug-random-resendings.md)
- [A refused row loses its UETR to the `InstrId` of another row](bug-refused-row-loses-uetr.md)
- [A refused row is withheld by its own repetition](bug-refused-row-withheld-by-own-repetition.md)
- [A rejection under the original id left its added id without a marker](bug-rejected-original-id-unmarks-added-id.md)
- [A rejected repetition under a lapsed UETR hid the payment](bug-rejected-repetition-hides-payment.md)
- [A rejected row kept its reference reserved](bug-rejected-row-keeps-reference-reserved.md)
- [A rejected attempt withholds a recurring row](bug-rejection-withholds-recurring-row.md)
- [With retention, a withheld resending hid the payment from `lookup`](bug-renewal-hides-payment-from-lookup.md)
- [With retention, a batch was paid again while a rerun had renewed its batch id](bug-renewed-batch-id-paid-twice.md)
- [With retention, another payer's withheld row let a resent transfer pay twice](bug-renewed-instrid-other-payer-paid-twice.md)
- [The `InstrId` of a row that repeats a refused one was paid again](bug-repeated-row-instrid-released.md)
- [A repeated row withheld its original](bug-repeated-row-withholds-original.md)
- [A row is paid although a repetition links it to a settled one](bug-repetition-links-two-first-rows.md)
- [A row is paid although its repetition's UETR is a settled `InstrId`](bug-repetition-uetr-reserved-as-instrid.md)
- [A repetition that omitted its remittance was withheld](bug-repetition-without-details-is-withheld.md)
- [A rerun withheld a cancelled row and its correction](bug-rerun-withholds-cancelled-row.md)
- [A rerun withholds the correction of a row with one cancelled id](bug-rerun-withholds-partially-cancelled-row.md)
- [Daily reruns of a file were refused after the id window](bug-reruns-outlive-their-binding.md)
- [A batch with an ambiguous date was refused once it was saved again](bug-resaved-date-refuses-batch.md)
- [An unchanged resending did not renew its ids](bug-resending-does-not-renew-id.md)
- [A resending after its deadline did not renew its ids](bug-resending-past-deadline-does-not-renew-id.md)
- [A resending got its status without renewing its ids](bug-resending-renews-no-id.md)
- [A file with many duplicates never reached its new rows](bug-resent-file-never-finishes.md)
- [The reservation of a lapsed UETR hid its payment](bug-reserved-lapsed-uetr-hides-payment.md)
- [With retention, `pay` paid an added reference again](bug-retention-added-id-pay-twice.md)
- [A withheld version with a past date renewed no id](bug-retention-backdated-version-not-renewed.md)
- [With retention, a lapsed `InstrId` withholds another payer](bug-retention-instrid-other-payer-withheld.md)
- [With retention, a second payer's `InstrId` was paid again as a `TxId`](bug-retention-moved-instrid-second-payer-paid-twice.md)
- [With id retention, one bad date refused a whole pacs.008 file](bug-retention-one-date-refuses-file.md)
- [`pay` stopped at a forgotten reservation, and paid twice](bug-retention-pay-misses-forgotten-reservation.md)
- [With retention, `pay` repeated a transfer that a file had paid one day earlier](bug-retention-pay-misses-successor.md)
- [`pay` stopped at its own lapsed reservation, and paid twice](bug-retention-pay-stops-at-own-lapsed-holder.md)
- [With retention, a repetition blocks the correction of a refused row](bug-retention-repetition-blocks-correction.md)
- [A resent transaction under a reused TxId was paid twice](bug-retention-reused-txid-paid-twice.md)
- [With id retention, a growing file with sequences never finished](bug-retention-sequence-file-never-finishes.md)
- [With retention, a row with a used id skipped the check of its UUID](bug-retention-uuid-check-skipped.md)
- [A rejected payment read `ACSC` once its reuse marker had expired](bug-reuse-marker-expires-before-renewed-id.md)
- [With retention, the reuse of an id hid its earlier payment](bug-reused-id-hides-paid-transfer.md)
- [The reuse of a lapsed id hid a payment without markers](bug-reused-lapsed-id-hides-unmarked-payment.md)
- [With retention, a paid file with sequences became a duplicate](bug-salt-forgotten-sequence-rerun-withheld.md)
- [An id that was added within one file was paid again](bug-same-file-added-id-paid-twice.md)
- [A row that was withheld within its file did not bind its `InstrId`](bug-same-file-withheld-instrid-paid.md)
- [An id that a program adds in its own transaction is paid again](bug-self-signed-added-id.md)
- [A row whose two ids were cancelled separately stayed `PDNG`](bug-separately-cancelled-row-withheld.md)
- [A row was settled by an equal row of another batch](bug-sequence-row-settled-by-other-batch.md)
- [A settled sequence with another remittance was rejected](bug-sequence-with-other-remittance-is-rejected.md)
- [The rerun of a settled file was refused in an earlier time zone](bug-settled-rerun-refused-in-other-time-zone.md)
- [A new transaction was rejected because its UETR was the `InstrId` of another row](bug-shared-uuid-instrid-rejects-own-row.md)
- [Statements lacked the TxId of a payment under a reused one](bug-statement-lacks-reused-txid.md)
- [After a BIC moved to another member, an unchanged file was paid again or rejected](bug-transferred-bic-paid-twice.md)
- [A file was paid again when its heading `uetr` became `payment_id`](bug-uetr-as-payment-id-paid-twice.md)
- [The cancellation of an undecided id hid a payment](bug-undecided-id-cancellation-hides-payment.md)
- [A UUID without hyphens was paid again under another column](bug-unhyphenated-uuid-paid-twice.md)
- [An attempt with a used UETR withholds a recurring row](bug-used-uetr-withholds-recurring-row.md)
- [A UUID of version 7 that was first sent in braces was paid again](bug-uuid-in-braces-pays-twice.md)
- [A UUID of another version than 4 was paid again in another letter case](bug-uuid-of-other-version-pays-twice.md)
- [The reserved `InstrId` of a withheld row was paid again](bug-withheld-holder-with-used-uetr-released.md)
- [The ids of a withheld row were paid in a later version](bug-withheld-ids-paid-later.md)
- [The `InstrId` of a repetition is paid after the corrected first row](bug-withheld-repetition-instrid-paid-after-correction.md)
- [With retention, the renewal of a marker let the next run pay its row again](bug-withheld-rerun-then-paid-twice.md)
- [The `InstrId` of a withheld row was paid in the same file](bug-withheld-row-instrid-paid-in-same-file.md)
- [A withheld row's InstrId was paid again](bug-withheld-row-instrid-unreserved.md)
- [A version of a withheld row was rejected](bug-withheld-version-rejected-for-named-uetr.md)
- [A new transaction in a wrong currency was never rejected if its `InstrId` was shared](bug-wrong-currency-row-never-rejected.md)

## A status did not follow from a proof

A client reported an outcome that no receipt showed, or never reached one. See [the rule of 0.6.0](../payment-status-from-receipts.md).

- [An acceptance got the `ACSC` of an earlier payment](bug-answer-selects-other-payment.md)
- [A feed showed the duplicate of a settled payment as expired](bug-cancellation-duplicate-reads-expired.md)
- [A resending with another account was reported as `ACSC`](bug-changed-account-reported-acsc.md)
- [A copied state file made a payment with a deadline expire](bug-copied-state-expires-payment-with-deadline.md)
- [At the creditor's bank, any quoted date matched an undated payment](bug-creditor-date-matches-undated-payment.md)
- [A customer named like a bank had a settled payment rejected](bug-currency-suffix-rejects-settled-payment.md)
- [A sequence lookup with a business date reported a paid sequence as absent](bug-dated-sequence-absence.md)
- [With only `submit` and a replaced key, a deadline never ended the wait](bug-deadline-wrong-key-never-final.md)
- [A liar and a lagging validator made the gateway reject a valid return](bug-denials-of-liar-and-laggard-reject-return.md)
- [A denied read voided the payment of a suspended member's customer](bug-denied-payer-voids-row.md)
- [A change of the directory delivered an instant payment twice](bug-directory-change-repeats-instant-payment.md)
- [A dry run exited with 0 although it reported a rejection](bug-dry-run-exits-0-for-rejection.md)
- [A dry run accepted a batch id without a business date](bug-dry-run-misses-business-date.md)
- [A status request about a settled payment got the rejection of its duplicate](bug-duplicate-rejects-settled-holder.md)
- [Next month's file was reported as settled after one with empty comments](bug-empty-comment-false-settled.md)
- [One validator chose the reason of a final rejection](bug-expired-reason-unverified.md)
- [Python could send a future payment on an expired receipt](bug-expired-receipt-sends-future-payment.md)
- [A deadline was final although a row of a payment file was valid](bug-file-attempt-expired-then-settles.md)
- [A deadline reported "expired" after a concurrent attempt had settled](bug-finished-attempt-reported-expired.md)
- [A repeated sequence had no final outcome after the retention](bug-forgotten-sequence-never-final.md)
- [The former owner of a BIC got the status of the new owner's payment](bug-former-owner-gets-other-status.md)
- [An id that a frozen payer added was reported as rejected](bug-frozen-payer-added-id-rjct.md)
- [With a full disk, a deadline ignored a recorded attempt](bug-full-disk-hides-recorded-attempt.md)
- [With `--ignore-title`, next month's file was reported as settled](bug-ignore-title-false-settled.md)
- [Next month's file was reported as settled if only its comments differed](bug-ignored-column-false-settled.md)
- [A settled transaction was `RJCT` when it was resent with an illegible amount](bug-illegible-amount-settled-rjct.md)
- [A refused version of a settled transaction was `RJCT` in three more cases](bug-illegible-version-still-rjct.md)
- [An illegible version that keeps only its `InstrId` is `RJCT`](bug-illegible-version-with-other-end-to-end-id.md)
- [Repeating `issue` with a new approval reported a rejection](bug-issue-retry-new-approval.md)
- [A repeated transaction of a payer without a key made every run exit with 4](bug-keyless-duplicate-row-exits-4-forever.md)
- [A group of a payer without a key makes every run exit with 4](bug-keyless-first-row-exits-4-forever.md)
- [A payment to a new account settled with a payload that its payee's bank could not read](bug-lagging-validator-loses-remittance.md)
- [The refusal of a file listed paid rows as having too long a sequence](bug-long-sequence-advice-for-paid-rows.md)
- [The advice for a long sequence paid a row twice](bug-long-sequence-advice-with-delayed-attempt.md)
- [A payment that was only looked up got a final status, and was paid later](bug-lookup-is-final-although-ids-end-first.md)
- [A lookup missed a UUID that was paid in mixed case](bug-lookup-misses-mixed-case-uuid.md)
- [`lookup` denied a payment inside the period that it stated](bug-lookup-overstates-extended-window.md)
- [Lookups missed a UUID of version 7 in another encoding](bug-lookups-miss-uuid-in-other-encoding.md)
- [After a lost keyring, correct returns were rejected](bug-lost-keyring-stops-gateway-and-rejects-returns.md)
- [A marked or settled transaction was reported as `RJCT` when its resending was refused](bug-marked-attempt-reported-rjct.md)
- [After a BIC had moved, a return paid its new owner](bug-moved-bic-returns-other-payment.md)
- [A return paid the bank to which a BIC had moved](bug-moved-bic-selects-unsigned-payment.md)
- [A resent return paid the new owner of a BIC once its payment's id had expired](bug-forgotten-id-rules-out-former-bank.md)
- [One receipt settled two rows](bug-one-receipt-settles-two-rows.md)
- [A settled transaction was reported as rejected to the creditor's bank](bug-other-bank-settled-reported-rjct.md)
- [A deadline missed an attempt that started during its wait](bug-overlapping-attempt-expired-then-settles.md)
- [A bank's own rejection answered for a payment with a former BIC](bug-own-void-answers-for-former-bic.md)
- [A paid row was told to replace its id beside a row that could not be parsed](bug-paid-row-listed-as-error.md)
- [A payment with one cancelled id of two was reported as expired](bug-partly-cancelled-ids-reported-expired.md)
- [A validator that was paused during its suspension and resumption refused ordered payments](bug-paused-validator-refuses-ordered-payments.md)
- [A refused transaction was reported as `RJCT` while an earlier attempt was valid](bug-pending-attempt-reported-rjct.md)
- [A lookup gave a validator a payment that was reported as not sent](bug-lookup-reveals-unsent-payment.md)
- [Python's `cancel_transaction` returned a rejection for a settled payment](bug-python-cancel-reports-paid-as-rejected.md)
- [Python reported a settled defunding or return as cancelled](bug-python-cancellation-wrong-namespace.md)
- [Python encrypted a payload to the first member if it did not find the payer](bug-python-encrypts-to-first-member.md)
- [Python rejected the repetition of a settled issue whose approval named its key](bug-python-rejects-settled-issue-with-named-key.md)
- [With retention, Python reported unsent payments as unknown](bug-python-retention-unsent-reported-unknown.md)
- [Python rejected the repetition of a settled payment](bug-python-settled-reported-rejected.md)
- [Python reported a payment under a skipped sequence as unknown](bug-python-skipped-sequence-is-unknown.md)
- [Python and Rust gave one payment different statuses](bug-python-status-table-differs.md)
- [A quoted IBAN selected a payment between other accounts](bug-quoted-account-not-compared.md)
- [A validator refused the payments that it ordered just before its declaration of readiness](bug-readiness-declaration-refuses-ordered-payments.md)
- [A gateway that cannot sign in one of two currencies stays ready](bug-ready-without-signing-key.md)
- [A refused recall was delivered as cancelled](bug-refusal-is-delivered-as-acceptance.md)
- [A duplicate got `RJCT AM05`, and its resending `ACSC`](bug-rejected-duplicate-settles-after-bic-move.md)
- [A rejected return was pending at its resending](bug-rejected-follow-up-becomes-pending.md)
- [Some rejected instant payments had no pacs.002 in the inbox](bug-rejected-instant-payment-missing-from-inbox.md)
- [A payment with two ids was rejected, and then settled under one](bug-rejected-two-ids-then-settles.md)
- [The reason of an invalid payment changed after a renewal](bug-renewal-changes-reason-of-void.md)
- [A status request about a rejected duplicate got the status of its holder's resending](bug-resending-lends-its-date-to-duplicate.md)
- [A resolution was forgotten before its reservation](bug-resolution-forgotten-before-holder.md)
- [A resumption made the gateway reject waiting returns](bug-resumption-rejects-return.md)
- [With retention, `pay --deadline` gives up during a stall](bug-retention-deadline-gives-up-in-stall.md)
- [A paid sequence below a retired gap was reported as absent](bug-retired-paid-sequence-absent.md)
- [A retired sequence never had a final outcome](bug-retired-sequence-never-final.md)
- [A payment was rejected as expired, and then settled](bug-retry-expired-then-settles.md)
- [The return of a payment of protocol version 2 lost the original's ids](bug-return-of-version-2-payment-loses-ids.md)
- [A forwarded return quoted another payment's fields](bug-return-quotes-other-payment.md)
- [A status request with a reused id got the first payment's status](bug-reused-id-selects-first-payment.md)
- [A credential that was revoked during a rerun turned settled transactions into rejections](bug-revoked-mid-run-settled-rjct.md)
- [A settled row was rejected when `pay` repeated it with identical values](bug-same-remittance-after-file-rejected.md)
- [A settled payment was rejected when its repetition added a detail](bug-sequence-retry-with-detail-rejected.md)
- [A settled return got 400 after its debtor agent had left the directory](bug-settled-return-refused-after-bic-change.md)
- [Two payments with a `seq:` id could not be selected](bug-short-form-of-sequence-hides-payment.md)
- [The gateway rejected a payment by an outdated directory](bug-stale-directory-rejects-valid-payment.md)
- [A paused gateway applied an answer to the payment of a BIC's former owner](bug-stale-gateway-answers-moved-bic.md)
- [A statement had another `TxId` than the delivered payment](bug-statement-has-other-transaction-id.md)
- [A status request that fit several senders got the status of one of them](bug-status-request-fits-several-senders.md)
- [An answer got the status of an earlier payment whose short form was its `TxId`](bug-instant-payment-delivered-under-short-form.md)
- [After a stall, `pay` signed the wrong member](bug-stall-signs-wrong-member.md)
- [A new statement leaves the pages of an earlier one beside it](bug-statement-keeps-page-of-earlier-run.md)
- [A status request by UETR got the status of an incoming payment](bug-status-request-by-uetr-selects-incoming-payment.md)
- [A status request about a settled return got the rejection of the bank's own one](bug-status-request-for-incoming-return-gets-own-void.md)
- [A status request about a settled return got `NOOR` if it quoted the UETR](bug-status-request-for-return-with-uetr-is-not-received.md)
- [A creditor bank's pacs.028 got the status of an unrelated payment](bug-status-request-ignores-instructed-agent.md)
- [A status request about a lost payment got the status of an incoming one](bug-status-request-selects-incoming-payment.md)
- [An `InstdAgt` hid the rejection of an invalid payment](bug-status-request-with-instructed-agent-hides-rejection.md)
- [A status request about an incoming payment got the rejection of the bank's own one](bug-status-request-with-own-creditor-agent-gets-own-void.md)
- [A status request about returns got the `ACSC` of payments](bug-status-request-with-two-groups-selects-payment.md)
- [An outage of the object stores made the gateway reject a valid return](bug-store-outage-rejects-return.md)
- [A failed read of `owner` lets a follower take another follower's store](bug-throttled-owner-admits-other-follower.md)
- [After a BIC moved to another member, a settled transaction was reported as rejected](bug-transferred-bic-settled-reported-rjct.md)
- [An undated payment matched any quoted date](bug-undated-holder-matches-any-date.md)
- [The repetition of a settled payment with an added UETR was reported as expired](bug-until-final-expired-for-settled-id.md)
- [A withheld payment was paid by its resending just before midnight](bug-withheld-payment-settles-at-midnight.md)
- [`pay-file` reported a row that was paid like a rejected one](bug-withheld-row-exits-as-rejected.md)

## Input was misread

A parser accepted an ambiguous value, or refused a valid one.

- [`17,234.50` under `invoice,amount` paid 234.50](bug-bare-split-amount-is-paid-in-part.md)
- [A business date of tomorrow was paid today](bug-business-date-tomorrow-pays-today.md)
- [An id that starts with a currency code refused its file](bug-currency-prefixed-id-refuses-file.md)
- [A payment of a file or a command arrived without an id](bug-delivered-payment-lacks-its-id.md)
- [An empty column `amount_usd` refused the file](bug-empty-amount-column-refused.md)
- [A file that was re-saved as UTF-8 was misread and paid again](bug-encoding-option-paid-twice.md)
- [A pacs.008 was forwarded with another date than the ledger's](bug-forwarded-payment-has-other-date.md)
- [A delivered pacs.008 was not well-formed](bug-forwarded-xml-not-well-formed.md)
- [Forwarding repeated the settlement date and dropped elements](bug-forwarding-breaks-message-rules.md)
- [The header notes `Ref 11` and `Ref 12` did not distinguish two files](bug-header-note-numbered-label-ignored.md)
- [The header notes `Supplier payment` and `Employee payment` did not distinguish two files](bug-header-note-of-listed-words-ignored.md)
- [A unit, currency, date or period in a CSV header row was ignored](bug-header-row-note-ignored.md)
- [An IBAN with hyphens named another member's account](bug-hyphenated-iban-pays-other-member.md)
- [`pay-file` settled an instant payment between banks without an answer](bug-instant-file-settles-without-answer.md)
- [A CSV file within the stated limits was refused](bug-largest-csv-refused.md)
- [An unquoted `CNH 17,234.50` was paid as 234.50](bug-network-currency-code-splits-amount.md)
- [A message of version 2 with charges was refused](bug-older-version-with-charges-refused.md)
- [An unquoted `1,234.50` was paid as 1.00 or as 234.50](bug-omitted-field-splits-amount.md)
- [A proprietary id with the shape of a BIC rejected a payment](bug-proprietary-agent-id-read-as-bic.md)
- [Python reported its own payment as `SEQUENCE_USED` if `attributes` was a list](bug-python-attribute-list-sequence-used.md)
- [Python's follow-ups and answers misnamed their signer](bug-python-follow-up-misnames-its-signer.md)
- [Python's `find_payment` returned the receipt of another reference](bug-python-lookup-drops-hyphens.md)
- [Python refused an infinite `timeout_s` or `max_answer_age_s`](bug-python-refuses-infinite-limits.md)
- [Python refused a payment with an id from a payer written `=NAME`](bug-python-verbatim-payer-refused.md)
- [A recall by an added UETR arrived without its text](bug-recall-by-added-uetr-loses-document.md)
- [A recall named another bank as its sender](bug-recall-names-another-bank-as-sender.md)
- [A recall to a removed member got `ACTC`](bug-recall-to-removed-member-is-forwarded.md)
- [Re-saving a date counted as an edit](bug-resaved-date-refuses-file.md)
- [Re-saving a CSV file changed accepted ids](bug-resaved-ids-paid-twice.md)
- [A re-saved CSV file with long sequences was paid again](bug-resaved-long-sequence-paid-twice.md)
- [A return that was dated tomorrow settled today](bug-return-dated-tomorrow-settles-today.md)
- [An invalid row above the header was skipped](bug-row-above-header-skipped.md)
- [A payment with a large tag settled without its document](bug-settled-payment-loses-document.md)
- [An unquoted `-1,234.50` was paid as 234.50](bug-split-amount-after-text-paid.md)
- [An unquoted `CNH 1,234.50` was paid as 234.50](bug-split-amount-exemptions-paid-in-part.md)
- [With only `submit`, a reference with an outer space was refused](bug-submit-scope-padded-reference.md)
- [A Swift pilot message, or the copy in a report, was paid](bug-swift-pilot-message-paid.md)
- [A test file was paid if its `TstCode` was inside a header](bug-test-code-in-header-paid.md)
- [Line breaks became `?`, and a long end-to-end id was dropped](bug-texts-altered-in-statement-and-message.md)
- [A title in three cells was refused as a payment](bug-title-cells-taken-for-payment.md)
- [A future month below the title line `Payment date` was paid at once](bug-title-month-below-label-paid.md)
- [A title with a future day or a currency before `payments` was accepted](bug-title-month-day-paid.md)
- [A title with a unit or a future date was ignored](bug-title-unit-ignored.md)
- [A title with a weekday, a month or a compact date was paid at once](bug-title-weekday-or-month-paid.md)
- [A CSV file that ended inside a quoted field was paid](bug-truncated-quoted-csv-paid.md)
- [A supplement in no namespace removed a payment's customers](bug-unqualified-supplement-drops-customer-data.md)
- [A wrong payee_bic passed the check, so a file was partly paid](bug-wrong-payee-bic-partly-paid.md)
- [The date `27.03.15` was paid two months early](bug-year-first-date-paid-early.md)
- [One amount of zero rejected its whole message](bug-zero-amount-rejects-message.md)

## Data or programs of an earlier release were overlooked

See [protocol versions](../protocol-versions.md).

- [The activation forgot the ids of the window's last two days](bug-activation-forgets-ids-early.md)
- [A member that was admitted before the activation could not join after it](bug-admitted-member-cannot-join-after-activation.md)
- [One unknown payment stopped the commands of 0.4.0](bug-attempts-table-breaks-old-client.md)
- [An outcome depended on unrelated transactions, and the audit failed](bug-audit-disagrees-on-legacy-uuid.md)
- [A UUID that an earlier release paid as a reference was paid again as a UETR](bug-earlier-uuid-reference-paid-again-as-uetr.md)
- [A payment of 0.5.0 was paid again under its `InstrId`](bug-instruction-id-of-earlier-release-is-paid-again.md)
- [A pacs.008 that 0.6.0 had paid was refused, and its correction was paid](bug-invisible-id-of-0.6.0-is-refused-then-paid.md)
- [One rejected transaction of a customer stopped the log readers of 0.4.0](bug-new-operation-stops-old-log-readers.md)
- [A file that 0.2.0 or 0.3.0 paid without ids was paid again with ids](bug-old-batch-resent-with-ids.md)
- [An `InstrId` that a client of 0.4.0 sent late was paid again](bug-old-client-instrid-after-feed-check.md)
- [Python found a payment that 0.5.0 had not made as settled](bug-python-finds-unpaid-payment-as-settled.md)
- [No recall was sent for two days after the activation](bug-recalls-withheld-after-activation.md)
- [One refused UUID stopped the other rows of a file](bug-refused-uuid-stops-other-rows.md)
- [The reservation of a rejected reference hid a payment of version 0.4.0](bug-rejected-reference-hides-legacy-payment.md)
- [A member that was removed before the upgrade could never get an encryption key](bug-removed-member-has-no-encryption-key.md)
- [A row is paid although version 0.4.0 paid the `InstrId` of its repetition](bug-repetition-instrid-paid-by-0.4.0.md)
- [The reservation of an `InstrId` hides a payment of version 0.4.0](bug-reserved-instrid-hides-legacy-payment.md)
- [The reservation of a reference hid a payment of version 0.4.0](bug-reserved-reference-hides-legacy-payment.md)
- [A payment whose id had the text of a short form lost its id and its customers](bug-reserved-short-form-breaks-earlier-payment.md)
- [A client of 0.6.0 reported the settled rows of a file as duplicates](bug-sequence-file-source-breaks-earlier-client.md)
- [A status request about a forwarded `seq:` id got the status of the incoming payment](bug-status-request-for-forwarded-short-form-selects-incoming-payment.md)
- [A status request did not find a return of the activation's day](bug-status-request-misses-redated-return.md)
- [A paid row was told to take a new id after its IBAN was corrected](bug-upgrade-corrected-iban-needs-new-id.md)
- [A file that 0.4.0 paid with `--ignore-title` is withheld in a rerun](bug-upgrade-ignored-title-rerun-withheld.md)
- [A CSV row of 0.2.0 whose payee and id are both invalid today was paid twice](bug-upgrade-invalid-iban-and-id-paid-twice.md)
- [A transaction that was paid with an invalid IBAN was RJCT after an upgrade](bug-upgrade-invalid-iban-settled-rjct.md)
- [A row that 0.2.0 had paid was an error, and its correction was paid](bug-upgrade-invisible-id-paid-twice.md)
- [Settled rows were told to change their ids](bug-upgrade-paid-rows-told-to-change-ids.md)
- [An approval that 0.4.0 had rejected stopped every node after the upgrade](bug-upgrade-reexecutes-rejected-approval.md)
- [A settled transaction with a repeated id was RJCT after an upgrade](bug-upgrade-repeated-id-settled-rjct.md)
- [An `InstrId` that equalled a reused `TxId` was paid again after the upgrade](bug-upgrade-reused-instrid-paid-twice.md)
- [A file of version 0.2.0 with sequences and references was paid again](bug-upgrade-sequence-reference-paid-twice.md)
- [An upgrade step named an option that did not exist](bug-upgrade-step-names-removed-option.md)
- [A file of version 0.2.0 was paid again after the upgrade](bug-upgrade-substitute-id-paid-twice.md)
- [A titled file with ids was withheld after the upgrade](bug-upgrade-titled-rerun-withheld.md)
- [A row that 0.2.0 had not paid was ACSC](bug-upgrade-unpaid-row-reported-acsc.md)
- [A return that 0.6.0 had withheld settled after the upgrade](bug-withheld-return-settles-after-upgrade.md)

## The manual recovery kept or removed the wrong files

[A recovery by decision](../recovery-by-decision.md) replaced it in 0.6.0.

- [`recovery apply` drops reported blocks if a read of their segment fails](bug-apply-drops-segment-after-failed-read.md)
- [After a recovery, a node deletes blocks that its store lacks](bug-apply-evicts-blocks-that-the-store-lacks.md)
- [After a recovery, a node deletes its intact copy of a partly evicted segment](bug-apply-evicts-intact-part-of-straddling-segment.md)
- [`recovery apply` succeeds while a volume of the log is not mounted](bug-apply-hides-log-of-unmounted-volume.md)
- [`apply` accepts a node whose unreported blocks are in its store](bug-apply-ignores-unreported-blocks-in-the-store.md)
- [`recovery apply` abandons a damaged later segment of a node without a report](bug-apply-ignores-unreported-damaged-segment.md)
- [`recovery apply` without an index volume keeps the abandoned chain's runs](bug-apply-keeps-index-of-unmounted-volume.md)
- [`recovery apply` needs the retired `node.key`](bug-apply-needs-retired-key-file.md)
- [`recovery apply --dir` removes the later changes from an exported genesis file](bug-apply-removes-later-changes.md)
- [A node did not start after a recovery had abandoned an added member](bug-checkpoint-keeps-abandoned-lane.md)
- [`confirm-log` misjudged the log of a killed node](bug-confirm-log-after-kill.md)
- [`member confirm-log` as root left files that the service could not open](bug-confirm-log-as-root.md)
- [The recovery procedure let lagging nodes fork the chain](bug-confirm-log-drops-agreed-block.md)
- [`confirm-log` dropped a lock of the continued chain](bug-confirm-log-drops-new-lock.md)
- [`confirm-log` refused a first recovery](bug-confirm-log-refuses-first-recovery.md)
- [`confirm-log` took a boundary in an unmounted archive for unreached](bug-confirm-log-unmounted-archive.md)
- [A damaged checkpoint drops sealed blocks from a recovery](bug-damaged-checkpoint-shortens-recovery.md)
- [A damaged `recovery-decision` prevents every start](bug-damaged-decision-copy-stops-node.md)
- [A damaged index entry makes a recovery abandon intact blocks](bug-damaged-index-entry-shortens-recovery.md)
- [An evidence file made the recovery remove the only copy of confirmed payments](bug-evidence-file-discards-only-transactions.md)
- [After a recovery, `--first-start` is accepted although a validator answers](bug-first-start-passes-after-recovery.md)
- [After a recovery, every change stopped every follower for 30 s](bug-followers-stall-at-change-after-recovery.md)
- [The recovery from a fork hung unless the majority kept its chain](bug-fork-recovery-hangs.md)
- [Without a manifest, `inspect` omits all evicted blocks](bug-inspect-without-manifest-omits-the-store.md)
- [The continued chain ordered batches of an abandoned validator key](bug-kept-segments-have-abandoned-key.md)
- [Nodes with a batch of an abandoned member did not start](bug-kept-segments-have-abandoned-lane.md)
- [A payment that a recovery had lost settled after its replacement](bug-kept-segments-repeat-lost-payment.md)
- [A library's feed cursor skipped payments after a recovery](bug-library-cursor-skips-after-recovery.md)
- [After a recovery, a node without its manifest hides its later log](bug-lost-manifest-hides-log-after-recovery.md)
- [After a change and a recovery, an empty node executed the log from height 1](bug-no-state-transfer-after-recovery.md)
- [A recovery loses transactions that only a node without headers stores](bug-node-without-block-has-only-transactions.md)
- [A recovery from the stores drops every block after a recent change](bug-recovery-abandons-blocks-after-a-change.md)
- [A recovery abandons blocks that an old disk has, but had not assembled](bug-recovery-abandons-unassembled-block.md)
- [A second recovery continued the chain that the first had abandoned](bug-second-recovery-selects-abandoned-chain.md)
- [A forked store hides the evicted blocks below the fork](bug-recovery-hides-evicted-log-of-forked-store.md)
- [The documented recovery hung if only a follower had the agreed block](bug-recovery-ignores-follower-log.md)
- [The recovery manual asked for one confirmation too many](bug-recovery-manual-requires-quorum.md)
- [A recovery abandons blocks that a node's disk and store have together](bug-recovery-uses-disk-or-store.md)
- [After a recovery, a damaged header near a later change was never repaired](bug-repair-refused-near-change-after-recovery.md)
- [A validator with a replaced key and a lost disk is inspected as a follower](bug-replaced-key-is-inspected-as-follower.md)
- [Without a batch index, a report lists every batch of the log](bug-report-lists-every-batch.md)
- [A second `confirm-log` with a reprinted time dropped a new lock](bug-reprinted-time-drops-new-lock.md)
- [`restore` joins abandoned blocks with the continued chain](bug-restore-takes-abandoned-blocks.md)
- [After a recovery, a restore without any checkpoint ends with abandoned blocks](bug-restore-without-checkpoint-takes-abandoned-blocks.md)
- [After `restore`, `recovery apply` does nothing, and the node cannot start](bug-restored-node-lacks-its-recovery.md)
- [A second recovery failed on nodes that were restored from old backups](bug-second-recovery-after-restore-fails.md)
- [The recovery procedure kept a block above the agreed block](bug-step-5-keeps-abandoned-block.md)
- [The recovery procedure kept a change above the agreed block](bug-step-5-keeps-abandoned-change.md)
- [The recovery procedure disabled the client of an added member](bug-step-5-removes-admission.md)
- [The recovery procedure removed the only copy of confirmed payments](bug-step-5-removes-only-batches.md)

## The state of an archive was inferred from visible files or failed reads

[The manifest](../manifest.md) records it since 0.6.0. Other faults of archiving are here too.

- [After a recovery, the refill of a store fills the disk and stops](bug-adoption-blocks-refill-of-store.md)
- [`archive` wrote below the mount point of an unmounted archive](bug-archive-below-unmounted-archive.md)
- [The archive check ignored every link above a gap](bug-archive-check-stops-at-gap.md)
- [`archive` could not free space on a full disk](bug-archive-fails-on-full-disk.md)
- [`archive` freed nothing on a small disk](bug-archive-frees-nothing-on-small-disk.md)
- [Read errors of the archive filled the node's disk](bug-archive-read-errors-fill-disk.md)
- [Two runs of `archive` could publish a truncated segment](bug-archive-shared-destination-truncates.md)
- [One bad sector stopped `archive` for good](bug-archive-stops-at-bad-sector.md)
- [Archived segments of headers and results stayed allocated](bug-archived-segment-stays-open.md)
- [A backup lacks a part after an outage of a directory store](bug-backup-lacks-part-after-outage.md)
- [A change runs the second rebuild, and settlement pauses](bug-change-runs-second-rebuild.md)
- [`data/` grows beyond its budget, or fills its volume, while the store is down](bug-disk-budget-is-exceeded-while-the-store-is-down.md)
- [A node with a local feed index could not serve what the validators had evicted](bug-evicted-feed-runs-block-followers.md)
- [While one segment awaits its repair, the only copy of a later missing one is evicted](bug-eviction-above-a-suspect-segment.md)
- [A node finds a missing segment below its suspect one, and evicts the only copy](bug-eviction-below-a-suspect-segment.md)
- [A node deletes both of its backups after failed reads of their lists](bug-failed-read-deletes-backups.md)
- [One node's first `archive` disabled the mount check of the others](bug-first-archive-defeats-mount-check.md)
- [The recovery from a follower's log fails if that follower has a store](bug-follower-log-with-a-store-cannot-be-recovered.md)
- [Closing a file of a hung archive stopped a node at the next change](bug-hung-archive-close-stops-node.md)
- [A read of a hung archive prevented the node's exit](bug-hung-archive-prevents-exit.md)
- [An index rebuild without the archive forgot the archived log](bug-index-rebuild-drops-archive.md)
- [Intermittent read errors of an intact archive fill the disk](bug-intermittent-archive-errors-fill-disk.md)
- [`restore` cannot be repeated once it has created a segment](bug-interrupted-restore-cannot-be-repeated.md)
- [A batch with known damage is not fetched while its archive is unmounted](bug-known-damage-in-unmounted-archive-not-fetched.md)
- [An old disk whose store was down forked the chain beside a lagging peer](bug-lagging-peer-vouches-for-old-disks.md)
- [Headers that an unchecked start had stored hid an old disk](bug-later-headers-hide-old-disk.md)
- [The link to a lost file was removed before the repair was durable](bug-link-removed-before-repair-is-durable.md)
- [After a lost archive, a rebuild of the sequence index filled the disk, and `archive` freed nothing](bug-lost-archive-index-rebuild-pins-disk.md)
- [A lost archive was fetched again at 37 blocks a second](bug-lost-archive-repair-slow.md)
- [Without the archive, no new row of a payer of `InstrId`s was paid](bug-new-file-needs-old-archive.md)
- [A node writes to another node's store if either is a follower](bug-node-takes-over-a-foreign-store.md)
- [Old disks fork the chain although their stores have later blocks](bug-old-disks-fork-despite-their-stores.md)
- [One lost disk and one unavailable store stopped the network](bug-one-store-outage-stops-network.md)
- [An index rebuild reads an archived file that is still being restored](bug-rebuild-indexes-partial-copy.md)
- [A rebuild during a partial restore fetches the archived log, and fills the disk](bug-rebuild-refetch-fills-disk.md)
- [A rebuild skips an archive that has only markers, and fills the disk](bug-rebuild-refetches-emptied-archive.md)
- [After an index rebuild, a node removed the link to an unrepaired segment](bug-rebuild-unlinks-unrepaired-segment.md)
- [A node that peers can repair does not start](bug-rebuild-waits-for-emptied-archive.md)
- [With many concurrent readers, a node served no feed that its witnesses had evicted](bug-refused-feed-pages-hold-all-permits.md)
- [A store that returns has gaps, while its node is healthy](bug-remounted-store-keeps-undetected-gaps.md)
- [`archive_unavailable` outlasted the repair of the newest archived file](bug-repaired-archive-stays-unavailable.md)
- [After a replay, the next restart needed the archive too](bug-replayed-state-needs-archive.md)
- [A gradual restore restarts a validator once per file](bug-restart-per-restored-file.md)
- [A restart rebuilt the feed index from the object store](bug-restart-rebuilds-feed-index-from-store.md)
- [A node that is restored during the refill of its store forgets the refill](bug-restore-forgets-refill.md)
- [`restore` refuses a validator's store of 0.6.0 after a change of its key](bug-restore-refuses-own-store-after-key-change.md)
- [A restored file stops a validator while the reads of another archive fail](bug-restore-stops-node-with-failing-archive.md)
- [A restored archived file blocked the removal of later links](bug-restored-file-blocks-link-removal.md)
- [An index that was rebuilt without an archived file ignores the restored file](bug-restored-file-ignored-after-rebuild.md)
- [Restored headers delayed the repair of other damage](bug-restored-headers-delay-repairs.md)
- [Restored headers stayed reported as damaged](bug-restored-headers-stay-damaged.md)
- [A return to an earlier store marks an intact disk as lost](bug-return-to-earlier-store-halts-network.md)
- [Restoring one file halts a network that was settling](bug-second-rebuild-discards-usable-index.md)
- [The second rebuild fills the disk, and the node cannot start](bug-second-rebuild-fills-disk.md)
- [A file that changes during the second rebuild makes it discard a usable index](bug-second-rebuild-races-with-restore.md)
- [The loss of a node's only archived file counted as an unmounted archive](bug-shared-archive-only-file-unrepaired.md)
- [While the store is slow, lookups of old payments delay every member's balances and payments](bug-slow-store-delays-balances-and-payments.md)
- [Old disks fork the chain if their stores are slow](bug-slow-store-lets-old-disks-fork.md)
- [A committee change waits for the object store, and stops all payments](bug-slow-store-stalls-committee-change.md)
- [While the stores are slow, one node that fetches the old log stops the live followers](bug-slow-store-stalls-live-followers.md)
- [A node with a small disk refills a lost store slowly](bug-small-disk-refills-store-slowly.md)
- [Today's statement failed while the archives were unmounted](bug-statement-needs-old-archive.md)
- [A segment was uploaded for ever if the store took over 10 s to answer](bug-store-buffered-upload-never-commits.md)
- [The documented directory store is read-only under the shipped service file](bug-store-directory-read-only-in-service.md)
- [A late checkpoint of the previous process stops the uploads](bug-store-late-checkpoint-stops-uploads.md)
- [A bucket with a default Object Lock retention could not be used](bug-store-object-lock-refused.md)
- [One unreadable evicted object makes idle nodes send hundreds of requests a second](bug-store-repair-retries-without-backoff.md)
- [A node kept its old S3 key after a rotation](bug-store-rotated-credentials-ignored.md)
- [After a recovery, a throttled store passes an old disk](bug-throttled-store-passes-old-disk.md)
- [On a bucket that refuses deletions, each checkpoint takes longer than the last](bug-undeletable-checkpoints-slow-the-uploads.md)
- [An unmounted archive made damaged result records count as repaired](bug-unmounted-archive-clears-damaged-results.md)
- [A rebuild of the sequence index filled the disk while the archive was unmounted](bug-unmounted-archive-index-rebuild-fills-disk.md)
- [One unreadable object stops the uploads and `restore`](bug-unreadable-object-stops-uploads-and-restore.md)

## Damage was missed, forgotten or repaired wrongly

- [`audit` passed a damaged log](bug-audit-passes-damaged-log.md)
- [`audit` without a manifest reports a batch as missing that the store has](bug-audit-without-manifest-misses-sealed-batch.md)
- [One bad sector in a location index or a record table stops the node at every start](bug-bad-index-sector-stops-node-at-every-start.md)
- [One unreadable sector prevented every start](bug-bad-sector-at-start-up.md)
- [One bad sector stops `recovery apply` halfway, and then every start](bug-bad-sector-blocks-apply.md)
- [A bad sector under a record's header was repaired only by a restart](bug-bad-sector-under-framing.md)
- [A validator that drops a corrupt unordered batch counts as correct](bug-corrupt-unordered-batch-is-not-a-lost-disk.md)
- [An old result record that was corrupt on every node halted execution](bug-corrupt-old-result-halts-execution.md)
- [A crash just after a repair undoes it, and the damage is forgotten](bug-crash-after-repair-forgets-damage.md)
- [One corrupt result record made a restart replay the whole log](bug-damaged-result-discards-snapshots.md)
- [A validator with a damaged write-ahead log counts as correct](bug-damaged-wal-is-not-a-lost-disk.md)
- [The scan does not take a medium error of a direct read for a bad sector](bug-direct-read-medium-error-ignored.md)
- [Execution stopped for a whole rebuild of the index of ids](bug-execution-stops-for-index-rebuild.md)
- [A damaged page of the header index stopped a single validator](bug-header-index-page-stops-execution-until-scan.md)
- [A damaged index entry was repaired only from a peer](bug-inner-index-entry-needs-peer.md)
- [A damaged last index entry halted a ledger of one validator](bug-last-index-entry-halts-single-validator.md)
- [A restarted validator serves no client for an eighth of its lease](bug-lease-renewal-after-restart.md)
- [A lookup withheld a payment that a resending after its deadline had renewed](bug-lookup-after-deadline-renewal-is-withheld.md)
- [A lost segment of results was repaired at 37 to 50 records a second](bug-lost-results-segment-slow-repair.md)
- [With little free space, one corrupt batch stopped the rebuild of the feed index](bug-low-disk-feed-index-not-rebuilt.md)
- [A rewrite of the manifest forgets which segments are compacted](bug-manifest-forgets-compacted-segments.md)
- [A corrupt batch was not repaired during a long backfill](bug-no-repair-during-backfill.md)
- [Damage that a read had found did not stop a removal](bug-read-damage-not-reported.md)
- [An index rebuild could select a batch with the signature of a retired key](bug-rebuild-indexes-retired-signature.md)
- [A rebuilt index of the results was not saved](bug-rebuilt-results-index-not-saved.md)
- [An idle node reports damage after it has repaired its last segment](bug-repair-of-last-segment-never-ends.md)
- [A restart cleared known damage, so a change removed the last holder of a batch](bug-restart-forgets-unrepaired-damage.md)
- [An empty results directory prevented every start after a change](bug-results-directory-empty.md)
- [Results that were lost during a backfill were never fetched](bug-results-lost-during-backfill.md)
- [The repair of result records stalled after a race with a reader](bug-results-repair-stalls.md)
- [The scan deleted intact files that it could not open](bug-scan-deletes-unopenable-file.md)
- [The repair of a corrupt snapshot could stop the node](bug-scan-races-with-snapshot-writer.md)
- [The scan does not notice a corrupt record header](bug-scan-skips-framing.md)
- [The scan stopped at thousands of records that no peer could repair](bug-scan-waits-for-unrepairable-records.md)
- [Nodes that each wait for a damaged result record do not serve each other](bug-skipped-record-replays-log-when-peers-wait.md)
- [A stale page of the id index passed its checksum](bug-stale-index-page-stops-validator.md)
- [An empty directory cancelled the state transfer](bug-state-transfer-skipped-after-kill.md)
- [One flipped bit in the write-ahead log forks the chain](bug-wal-bit-flip-forks-the-chain.md)

## An answer was trusted without a quorum or a proof of freshness

See [the lease](../freshness-lease.md).

- [An altered receipt file verified if its change was already known](bug-altered-receipt-verifies.md)
- [One validator's denial gave an ambiguous status request a final status](bug-false-denial-resolves-ambiguous-request.md)
- [One follower made `lookup` report a settled payment as unused](bug-follower-denial-as-absence.md)
- [Concurrent head proofs exhaust the quota of a distant follower](bug-follower-head-attempts-exhaust-quota.md)
- [A follower with a slow clock and a detached upstream serves a revoked credential](bug-follower-of-detached-upstream-serves-revoked-credential.md)
- [A new follower of a new follower replayed the whole log](bug-follower-of-new-follower-replays-log.md)
- [A reader of the log without outcomes saw forged transactions](bug-forged-transaction-without-outcome.md)
- [An outdated balance verified](bug-future-timestamp-stale-balance.md)
- [A hidden change made a lookup return a forgotten payment](bug-hidden-change-revives-forgotten-id.md)
- [A lagging validator signed the absence of a settled payment](bug-lagging-witness-signs-absence.md)
- [A founder whose first start was late replayed the whole log](bug-late-founder-replays-log.md)
- [One validator made `lookup` report a forgotten use of an id](bug-lookup-replays-forgotten-use.md)
- [A lookup returned an earlier use of a reused id](bug-lookup-returns-superseded-receipt.md)
- [With a large `min_delta_ms`, no node serves a client](bug-min-delta-exceeds-lease.md)
- [A minority proved a settled payment absent](bug-minority-forges-absence.md)
- [One node's answer made `pay` sign the wrong member](bug-one-node-confirms-wrong-member.md)
- [After a power loss, a validator signed an old height as current](bug-power-loss-witness-signs-old-head.md)
- [A follower's proof failed above a round trip of about 5 s, whatever the age limit](bug-proof-timeout-below-age-limit.md)
- [A read can miss the newest block](bug-read-misses-newest-block.md)
- [A replaying validator signs that a block has no entry of an account](bug-replaying-witness-signs-empty-feed.md)
- [A restarted node whose clock was behind its log served a revoked credential](bug-restarted-node-serves-revoked-credential.md)
- [A restarting validator signed an old height as current](bug-restarted-witness-signs-old-head.md)
- [Retired keys could replace the content of a feed entry](bug-retired-keys-replace-feed-entry.md)
- [A reused id was absent while its new use was not certified](bug-reused-id-unsigned-absence.md)
- [With `min_clock_skew_ms`, a node with a slow clock served a revoked credential](bug-revoked-credential-reads-with-slow-clock.md)
- [With `min_clock_skew_ms`, a revoked credential read after `credential revoke` had returned](bug-revoked-credential-reads-with-timing-bound.md)
- [A minority omitted payments from a `read-own` log](bug-scoped-log-witness-count.md)
- [Balances, statements and payment files failed on slow bulk links](bug-slow-bulk-stops-balance-reads.md)
- [A correct peer became absent across an own short stall, and the chain forked](bug-stalled-peer-counted-as-fault-forks-chain.md)
- [Short stalls halted a network without a bound](bug-short-stalls-halt-without-bound.md)
- [A correct peer that closed a connection after its suspension counted as a fault, and the chain forked](bug-suspended-peer-hangs-up-and-forks-chain.md)
- [One validator selected the member of a payer](bug-validator-selects-payers-member.md)

## Wall clocks and block timestamps were assumed to agree

- [Approvals and proposals were expired while the log was dated ahead](bug-approval-expires-by-wall-clock.md)
- [A backward correction of all clocks stopped balance reads](bug-backward-clock-step-stops-reads.md)
- [A checkpoint of the write-ahead log dropped `confirm-clock`](bug-checkpoint-drops-clock-confirmation.md)
- [A forward correction of all clocks stopped service for 64 times the step](bug-clock-correction-stops-service.md)
- [The recovery with `min_clock_skew_ms` could not make its change](bug-clock-skew-recovery-refused.md)
- [A clock step inherited the duration of one that had been corrected](bug-clock-step-inherits-duration.md)
- [After one start with clocks ahead, every payment expired](bug-future-timestamp-expires-payments.md)
- [The recovery with `min_clock_skew_ms` failed under the slowest clock](bug-min-clock-skew-recovery-fails.md)
- [Python could not cancel while the log was dated ahead](bug-python-cancellation-expired-when-dated-ahead.md)
- [A timely leader is blamed after it dated round 0 in the past](bug-round-zero-dated-in-the-past.md)

## A change counted on a validator that could not serve

- [A change counted on a validator that could not vote](bug-change-counts-nonvoting-validator.md)
- [A change removed the only holders of old batches](bug-change-counts-validator-with-lost-archive.md)
- [A change counted on a validator with a skewed clock](bug-change-counts-validator-with-skewed-clock.md)
- [A change counted on a validator without bulk links](bug-change-counts-validator-without-bulk-links.md)
- [A change counted on a validator that was still fetching the log](bug-change-ignores-backfill.md)
- [A change suspended the only validator that accepted payments](bug-change-leaves-only-refusing-validators.md)
- [A change removed the only holders of old batches while their archive was unmounted](bug-change-removes-holders-with-unmounted-archive.md)
- [An accepted change left clients no endpoint](bug-clients-ignore-resumed-members.md)
- [`change submit` counted the endpoint of a validator that was down](bug-kept-endpoint-is-down.md)
- [A node without its voting key counted toward the quorum of a change](bug-keyless-validator-counts-as-ready.md)
- [A change relied on an archive check that was minutes old](bug-readiness-uses-stale-archive-check.md)
- [Resuming members that had replaced their disks halted the network](bug-resume-after-disk-replacement.md)
- [A change counted a resumed member that had no control link](bug-resume-ignores-control-port.md)
- [The probe of a resumed member's control link trusted any listener](bug-resume-trusts-any-control-listener.md)
- [One permitted change of `delta_ms` halted the network permanently](bug-unmeetable-delta-halts.md)

## Code assumed a fixed committee, or missed a change

- [Adding a member invalidated every batch index](bug-add-member-archive-halt.md)
- [Adding a member stopped payments while every node rebuilt its index](bug-add-member-rebuilds-index.md)
- [`audit` rejected the intact log of a removed member](bug-audit-fails-removed-node.md)
- [`audit` reported an unapproved change in an intact log](bug-audit-rejects-lagging-node-after-change.md)
- [After any change, a backfilling validator served no absence, feed or payment](bug-backfilling-validator-no-assertions.md)
- [A change of Δ opened the admission windows](bug-change-opens-admission-windows.md)
- [A full response of headers was rejected after the committee had changed](bug-chunk-length-of-another-epoch.md)
- [Genuine evidence was rejected after a change](bug-evidence-rejected-after-change.md)
- [After one halving of Δ, a stall could lose locks without an interruption](bug-failed-write-discards-locks.md)
- [A false epoch marker stops all payments for 70 s at a change](bug-false-epoch-marker-halts-change.md)
- [A Byzantine leader makes a correct validator exit with a false fork at a change](bug-false-fork-at-boundary.md)
- [`feed --follow` stored no change](bug-follow-loses-changes.md)
- [A follower kept dialing the old address of a moved upstream](bug-follower-moved-upstream.md)
- [A follower of followers did not start without its changes](bug-follower-of-follower-lost-changes.md)
- [A follower stopped when its only upstream replaced its transport key](bug-follower-replaced-upstream-key.md)
- [After a change, a new follower with one upstream down replayed the whole log](bug-follower-replays-log-after-change.md)
- [The ban of a forger's lane outlives the replacement of its key](bug-forgery-ban-outlives-key.md)
- [A fork across a change left no evidence](bug-fork-across-change-leaves-no-evidence.md)
- [Tolerated faults continued an ended epoch](bug-fork-in-ended-epoch.md)
- [A fork with a change on each chain left no evidence](bug-fork-with-two-changes-undetected.md)
- [After a lost keyring, the gateway did not start](bug-gateway-checks-key-before-changes.md)
- [Validators panicked once many members were inactive](bug-inactive-members-panic-validators.md)
- [The log reader panicked once a member was inactive](bug-log-reader-panic.md)
- [`lookup` reported an added member's payment as unused](bug-lookup-misses-new-member.md)
- [A follower without its changes and its batch checkpoint aborted at every start](bug-lost-changes-and-batch-checkpoint-panics.md)
- [A node without its changes did not start](bug-lost-changes-file.md)
- [A validator could not learn of an admission from the new member](bug-missed-admission-halts-network.md)
- [A node that had missed changes banned its correct peers for 30 s](bug-missed-changes-ban-correct-peers.md)
- [A member could take a joining bank's settlement account](bug-new-member-settlement-account.md)
- [A validator that fell nine epochs behind forked the chain](bug-nine-epochs-behind-forks-chain.md)
- [A peer that an earlier recovery has missed delays a change by 66 s](bug-old-lost-peer-delays-change.md)
- [False announcements of an epoch blocked a Python payment without limit](bug-python-false-epoch-events-block-payment.md)
- [Python refused the repetition of a settled payment after an admission](bug-python-repeat-refused-after-admission.md)
- [Rate control keeps the old Δ after a change](bug-rate-control-keeps-old-delta.md)
- [Two validators that each had one of a block's certificates never completed it](bug-recertification-deadlock.md)
- [A payment that was refused at a suspension settled after the resumption](bug-refused-payment-settles-after-resume.md)
- [A rejected transaction executes again for an account that a change creates](bug-rejected-transaction-executes-for-new-issuer.md)
- [A settled sequence of a renamed account was reported as unused](bug-renamed-account-lookup-absent.md)
- [A settled transaction paid again after its payer was renamed](bug-renamed-account-replay.md)
- [A rerun pays again after its payer's name has passed to another member](bug-reopened-name-rerun-paid-twice.md)
- [Repeating `change submit` waited for a change that nobody could complete](bug-replaced-approval-reported-settled.md)
- [The new hosts of two of five validators replayed the whole log](bug-replaced-hosts-replay-log.md)
- [A validator that backfills aborted when a replaced node connected](bug-replaced-node-aborts-backfilling-validator.md)
- [A replaced validator exited as the only holder of the change](bug-replaced-node-exits-with-change.md)
- [Deleting the results everywhere halted a network that had made a change](bug-results-deleted-after-change.md)
- [A member feed lags by 8 to 20 s behind a node without its new voting key](bug-retired-node-delays-member-feed.md)
- [A node without its new voting key, and its followers, refused all reads](bug-retired-upstream-stops-reads.md)
- [The rerun of a settled pacs.008 was withheld after a BIC changed](bug-settled-rerun-withheld-after-bic-change.md)
- [A settlement account that another member held received payments](bug-settlement-account-holder-unchecked.md)
- [A resumed validator attests a batch that it has discarded](bug-stale-holding-after-resumption.md)
- [A short stall of a validator that was two halvings of Δ behind forked the chain](bug-stall-after-halved-delta-forks-chain.md)
- [A stall during the start-up of a late entry forked the chain](bug-stall-in-late-entry-forks-chain.md)
- [A validator in state transfer could not be offered a change](bug-state-transfer-misses-offered-change.md)
- [`change submit` could not observe a change that ended its own credential](bug-submit-own-suspension-unknown.md)

## A scope or a revocation was not enforced, or a scope did not suffice

- [`change submit` returned while a lagging node still accepted a replaced key's credentials](bug-account-key-change-no-delay.md)
- [`cancel_transaction` reported a revocation before it was in force](bug-cancellation-skips-revocation-delay.md)
- [A credential survived the rotation to a staged key](bug-credential-survives-key-rotation.md)
- [The time of a denial could show that a sequence was used](bug-denial-time-shows-receipt.md)
- [`feed --follow` did not end after a revocation while a follower was down](bug-follow-outlives-revocation.md)
- [Any credential learned the used sequences of other members](bug-forgotten-sequence-scope.md)
- [The gateway skipped a revocation list that it could not parse](bug-gateway-skips-revocation-list.md)
- [The gateway paid for an expired hub certificate](bug-gateway-expired-hub-certificate-pays.md)
- [An id window hid a pending key from a client with the scope `submit`](bug-id-window-hides-pending-key.md)
- [An id window kept a suspended member's customers from paying](bug-id-window-stops-suspended-members-customers.md)
- [`log --follow` never ended after a revocation](bug-log-follow-revoked.md)
- [A marker confirms a guess of another payer's transfer](bug-marker-confirms-other-payers-transfer.md)
- [The next holder of a name could read the renamed account's receipts](bug-next-holder-reads-renamed-payments.md)
- [A payee's member could read a later payment under a reused id](bug-old-credit-reads-reused-id.md)
- [With another member's credential, an expired deadline stayed unknown](bug-other-members-credential-deadline-unknown.md)
- [Python's `find_payment` was denied a reference of 32 hexadecimal digits](bug-python-lookup-denied-for-hexadecimal-reference.md)
- [Python with only `submit` could not pay a settlement account](bug-python-submit-scope-settlement-account.md)
- [The Python client sent the remittance of a `Void` in clear text](bug-python-void-has-clear-remittance.md)
- [A refusal revealed whether another member had used an id](bug-refusal-reveals-foreign-id.md)
- [A removed member got new batches from a validator that had replaced its disk](bug-removed-member-receives-payments.md)
- [A `read-own` log reader missed the revocation of its credential](bug-revoked-own-log-never-denied.md)
- [A pending read outlived its credential](bug-revoked-pending-lookup.md)
- [After a suspension, a titled file exited with 4 in every rerun](bug-salt-suspended-member-never-finishes.md)
- [A file with sequences could not be paid for a suspended member's customer](bug-sequences-of-suspended-member-refused.md)
- [The attribute `source` of a credit confirmed guesses of the file's other payments](bug-source-digest-reveals-other-rows.md)
- [With only `submit`, `pay` could not pay in an added currency](bug-submit-scope-added-currency.md)
- [With only the scope `submit`, a repetition with an added id was settled once and then unknown](bug-submit-scope-added-id-unknown.md)
- [A suspended bank's customer could not pay](bug-suspended-banks-customer-cannot-pay.md)
- [After a suspension, a file with 1,000 payers was never paid](bug-suspended-many-payers-never-paid.md)
- [A file could not be finished after its member's suspension](bug-suspended-member-batch-never-finishes.md)

## Memory, disk space or a quota was unbounded or shared unfairly

- [Waiting `GetAccountMembers` calls took eight times `api_buffer_mib`](bug-account-members-exceeds-buffer-limit.md)
- [One member's approvals saturated the executor of every node](bug-approval-decoding-stalls-execution.md)
- [Automatic rejections exhausted a bank's quota](bug-automatic-rejections-exhaust-quota.md)
- [The backfill filled a replacement disk instead of pausing](bug-backfill-fills-disk.md)
- [The balance samples grew without a bound](bug-balance-samples-grow.md)
- [One credential that filled the API's buffers closed the connections of its member's other credentials](bug-buffer-eviction-ignores-credentials.md)
- [A payment of 671 bytes took 7 MB in the payee's commands](bug-compressed-payload-exhausts-reader-memory.md)
- [Another member could drain a member's exemptions, and overload refused revocations](bug-copies-drain-exemptions.md)
- [A copy of a certificate had new quotas](bug-credential-quota-copies.md)
- [Seven customers could take all of a member's sequence ranges](bug-customers-exhaust-range-pool.md)
- [Damaged headers are fetched without spare disk space](bug-damaged-headers-fetched-without-disk-space.md)
- [With a large directory, one member could saturate every executor](bug-directory-searches-stall-execution.md)
- [Transactions that consume no claim filled every disk](bug-disk-share-bypass.md)
- [With one validator down, the disk shares stopped every lane](bug-down-validator-stops-all-lanes.md)
- [A member's copies exhausted another member's quota](bug-duplicate-front-running.md)
- [One error made a node hold 1.2 MiB, outside `api_buffer_mib`](bug-error-header-memory.md)
- [Transactions that are exempt from the quotas could fill the disks](bug-exempt-transactions-fill-disks.md)
- [A payer's bank exhausted the payee bank's quota of failures](bug-failed-acceptances-exhaust-payee-quota.md)
- [A merge of the feed index filled the disk at every start](bug-feed-merge-fills-disk.md)
- [After a lost archive, the rebuild of the feed index filled the disk](bug-feed-rebuild-fills-disk.md)
- [A thief of an issuer's first key blocked every approved transaction](bug-forged-approvals-block-issuer.md)
- [Forged revocations were verified without a limit](bug-forged-revocation-verification.md)
- [A frozen account exhausted its member's quota](bug-frozen-account-exhausts-member-quota.md)
- [No payment is refused while a separate index volume fills, and all validators exit together](bug-full-index-volume-stops-all-nodes.md)
- [An honest owner accepted payments beyond its lane's disk share](bug-hot-lane-stops-with-free-disk.md)
- [With two overloading members, an idle credential of one is refused](bug-idle-credential-refused.md)
- [A file of 1.9 MB needed 2,433 MiB](bug-ignored-columns-memory-per-payer.md)
- [An index rebuild kept the whole log in memory](bug-index-rebuild-exhausts-memory.md)
- [A payment of 1.4 kB was delivered as 817 kB](bug-namespaces-expand-delivered-message.md)
- [One credential delayed the absences of its whole member](bug-one-credential-takes-absence-permits.md)
- [The originals of returns did not count toward `buffer_mib`](bug-originals-exceed-gateway-buffer.md)
- [One member's own lane filled the other disks](bug-own-lane-fills-disks.md)
- [A bank's payments waited in its gateway behind the returns that another bank had prompted](bug-own-payments-wait-behind-returns.md)
- [400 KiB of payments exhausted a gateway's memory at every start](bug-payload-expansion-blocks-inbox.md)
- [A log stream that stalled during a read held uncharged proofs](bug-pending-read-proofs-uncharged.md)
- [Resent instant payments to a silent bank delayed all other resendings](bug-resendings-hold-all-resolution-permits.md)
- [Resident memory grew while the live heap was flat](bug-resident-memory-follows-bursts.md)
- [After a restart, a down validator stopped every lane](bug-restart-and-down-validator-stop-all-lanes.md)
- [Returns that another bank prompted could exhaust a member's quota](bug-returns-exhaust-quota.md)
- [Returns in progress could make a gateway refuse the answers to instant payments](bug-returns-fill-buffer-of-answers.md)
- [Saved damage was fetched without spare disk space](bug-saved-damage-fetched-without-disk-space.md)
- [One member's forgeries delayed everyone's settlements](bug-settlement-thread-stall.md)
- [One credential's burst put its whole member into debt](bug-signature-quota-debt.md)
- [A sole reader could not pass a chunk larger than `api_buffer_mib`](bug-sole-reader-evicted-forever.md)
- [Stalled log streams held settlement proofs outside `api_buffer_mib`](bug-stalled-own-log-memory.md)
- [Status requests with an `InstdAgt` timed out](bug-status-requests-with-instructed-agent-time-out.md)
- [Status requests timed out while they collected denials](bug-denials-count-as-repeated-calls.md)
- [An overloaded gateway let most instant payments time out](bug-overloaded-gateway-times-out-instant-payments.md)
- [A stolen credential kept its member from revoking it](bug-stolen-credential-blocks-revocation.md)
- [A client without a credential made a node hold 1 MiB per connection](bug-stranger-header-table-memory.md)
- [The timeouts of one block could exceed the size of a result record](bug-timeouts-exceed-result-record.md)
- [A small transaction kept its whole request allocated](bug-transaction-retains-request.md)
- [Two overloading members took the admission reserve](bug-two-members-take-admission-reserve.md)
- [A peer could make a node read large result records for free](bug-uncharged-record-reads.md)
- [An idle connection made a node hold 20 MiB, outside `api_buffer_mib`](bug-unread-frames-memory.md)
- [One member's unread responses closed other members' busy streams](bug-unread-responses-close-other-members.md)
- [A validator with a slow disk fetched bursts beyond the limit of its queue](bug-fetch-bursts-exceed-disk-queue.md)

## A timeout, a rate or a protocol rule did not cover slow or Byzantine peers

- [A bank's answers waited behind its own payments](bug-answers-wait-behind-bulk-payments.md)
- [A backfill deadlocked when the quorum needed that validator](bug-backfill-deadlock-stops-settlement.md)
- [Byzantine leaders doubled the timeouts, and kept them](bug-byzantine-leaders-keep-doubled-timeouts.md)
- [Beside Byzantine validators, one pause of a correct one halved the ledger](bug-byzantine-requests-starve-catch-up.md)
- [A cancelled read put a connection's receipts into the class of reads](bug-cancelled-read-slows-payments.md)
- [A validator that was far behind discarded live batches, and never caught up](bug-catch-up-discards-live-batches.md)
- [Control delays that varied within Δ held catch-up at 2 to 8% of the link](bug-catch-up-limit-collapses.md)
- [A client's backlog never drained once it was 15 s old](bug-client-backlog-never-drains.md)
- [Clients returned to a validator without spare CPU time as soon as every quorum needed it](bug-clients-return-to-slow-validator.md)
- [A closed receive window could go undetected](bug-closed-window-undetected.md)
- [Python never got a feed page on an idle 25 Mbit/s link](bug-cold-read-limit-fails-python.md)
- [Complaint notices kept honest leaders from activating their views](bug-complaint-notices-halt-leaders.md)
- [A censored lane fell behind without bound](bug-complaints-fall-behind-a-lane.md)
- [Byzantine owners multiply the leader's control traffic](bug-complaints-multiply-leader-traffic.md)
- [Spikes of the control delay kept the bulk limit below the ledger's rate](bug-control-delay-spikes-lower-the-limit.md)
- [A deep queue became the base delay, and then stood](bug-deep-queue-becomes-base-delay.md)
- [A validator with seconds of bulk delay fell ever further behind](bug-distant-validator-never-catches-up.md)
- [A sender can fill a validator's downlink](bug-downlink-flood.md)
- [A correct leader was blamed as resigned](bug-earlier-blame-read-as-resignation.md)
- [Clients closed their streams to healthy validators after 8 s without result certificates](bug-expired-lease-closes-submit-streams.md)
- [One false report of lag held the ledger to 60% of the paced rate](bug-false-report-of-lag-slows-ledger.md)
- [A feed reader that was behind never caught up on a large network](bug-feed-reader-never-catches-up.md)
- [Feeds that were two seconds late never caught up](bug-late-feeds-never-catch-up.md)
- [The Rust feed reader never got a page on a slow link](bug-feed-stalls-on-slow-link.md)
- [Finality can take over a second while a minority lies](bug-finality-exceeds-a-second.md)
- [`lookup --uetr` failed while one of two followers was down](bug-follower-down-fails-uetr-lookup.md)
- [A forged copy of an owner's next batch stopped its lane](bug-forged-own-batch-stops-lane.md)
- [A Byzantine validator started a recovery without a stall](bug-fragments-force-recovery.md)
- [A valid message whose upload stalled got 400](bug-gateway-stalled-body-is-400.md)
- [A validator that caught up never reported the relays that failed it](bug-lagging-validator-keeps-bad-relays.md)
- [A lane stayed stuck after its owner lost a branch](bug-lane-stuck-after-lost-disk.md)
- [One `vatrena log --transactions` made a third of all control messages late](bug-log-reader-breaches-delta.md)
- [The Rust log reader never advanced on a slow link](bug-log-reader-slow-link.md)
- [Log readers made votes late, and one Byzantine leader forked the chain](bug-log-readers-fork-chain.md)
- [Byzantine validators near everyone replaced correct leaders](bug-near-byzantine-validators-replace-leaders.md)
- [The first burst of peer traffic breaches Δ on an overstated link](bug-overstated-link-peer-burst.md)
- [Python never read a backlog over a slow link](bug-python-feed-slow-link.md)
- [Python's own settlements did not advance on a slow link with f validators down](bug-python-own-log-slow-link.md)
- [Python's own settlements fell behind an idle log while f validators were silent](bug-python-own-settlements-fall-behind.md)
- [One silent log stream failed Python's `follow_log`](bug-python-silent-log-stream.md)
- [Python never left a slow validator](bug-python-stays-at-slow-validator.md)
- [Python waited for its silent validator at every new payee](bug-python-waits-for-silent-validator-per-payee.md)
- [After slow links have recovered, a withheld batch is fetched seconds late](bug-past-queue-delays-fetch.md)
- [A validator with a varying ingress limit fetched half of its batches twice](bug-queued-answers-are-fetched-again.md)
- [Validators that censor few payments keep their clients](bug-rare-censors-keep-clients.md)
- [The Rust client kept sending its reads to a paused validator](bug-reads-stay-at-paused-validator.md)
- [Byzantine owners filled the honest uplinks with copies for each other](bug-relayed-copies-fill-honest-uplinks.md)
- [Under overload, owners gave their copies to relays whose uplinks were full too](bug-full-relays-shed-copies-under-overload.md)
- [Repeated stalls restart the wait for a silent peer](bug-repeated-stalls-renew-dead-peer.md)
- [A peer that became responsive again waited for a lane's tip](bug-responsive-peer-misses-tip.md)
- [Rolling restarts stopped settlement](bug-restart-replays-minutes-of-log.md)
- [A correct leader was blamed because the parent of round 0 was fetched twice in a row](bug-round-zero-waits-for-parent-twice.md)
- [Two simulator seeds missed a time bound](bug-simulator-seeds-miss-time-bounds.md)
- [A suspended validator misses the simulator's recovery timeout on narrow links](bug-slow-catch-up-on-narrow-links.md)
- [Header sync discarded every answer on a narrow link](bug-late-headers-are-discarded.md)
- [A survivor that executed half of the load stopped all payments for 30 s](bug-slow-execution-stops-payments.md)
- [One validator kept a feed 15 s behind](bug-slow-feed-times-out-instant-payments.md)
- [On a slow link or token, no rerun of `pay-file` finished a large file](bug-slow-link-file-never-finishes.md)
- [A validator on a slow link stayed half a minute behind](bug-slow-link-never-catches-up.md)
- [An honest minority with slow links throttles the ledger](bug-slow-minority-throttles-ledger.md)
- [Validators on slow links lagged by twice their delay](bug-late-relay-drops-distant-copies.md)
- [Validators with busy writers took snapshots at different heights](bug-snapshot-heights-diverge.md)
- [With under 8 validators and f down, commits waited for a catch-up](bug-small-committee-waits-for-catch-up.md)
- [After a crash, the remaining lanes refused payments before the ledger's settlement window was full](bug-crashed-lanes-keep-their-settlement-windows.md)
- [After one outage, distant correct validators hold the starvation share at its minimum](bug-starvation-share-never-recovers.md)
- [A validator that reads slowly fetches what waits in its own sockets, and never catches up](bug-slow-reader-fetches-its-own-backlog.md)
- [On a slow disk, a catch-up makes a validator discard its pushes](bug-catch-up-displaces-pushes-on-slow-disk.md)
- [An overloaded network keeps itself overloaded with state requests](bug-state-request-storm.md)
- [A state transfer at the full link rate discarded its chunks](bug-state-transfer-discards-progress.md)
- [A state transfer never ended if it had to wait for offers and snapshots were frequent](bug-state-transfer-stale-offers.md)
- [Unauthenticated connections can delay a peer's connection](bug-strangers-delay-reconnection.md)
- [A long run of uncertified blocks made header sync back off from honest peers](bug-uncertified-run-backs-off-honest-peers.md)
- [Reconnecting clients starved `OfferChange` during a state transfer](bug-waiting-clients-starve-offer.md)
- [Withheld bodies delayed settlement for as long as the attack lasted](bug-withheld-bodies-stall-settlement.md)

## Monitoring missed or misattributed a fault

- [A validator whose volume blocked writes was healthy](bug-blocked-write-not-reported.md)
- [A change raised a fork alarm with every validator up](bug-change-raises-fork-alarm-by-abstention.md)
- [A change raised a fork alarm if validators restarted over 2Δ apart](bug-change-still-raises-fork-alarm.md)
- [`--check-stop` passed while the previous validator was still catching up](bug-check-stop-passes-during-catch-up.md)
- [The disk metric measured another volume than the log's](bug-disk-metric-measures-wrong-volume.md)
- [The finality time was 0 while the log was dated ahead](bug-finality-time-zero-while-dated-ahead.md)
- [A node's first status said that its API refuses nothing](bug-first-status-reports-no-refusal.md)
- [A follower without a block named a leader](bug-follower-names-leader-of-view-zero.md)
- [A change could still raise a fork alarm for 250 ms](bug-fork-alarm-after-first-block-of-epoch.md)
- [Every change raised a fork alarm](bug-fork-alarm-at-change.md)
- [The gateway's `/ready` failed common probes](bug-gateway-readiness-probe-forms.md)
- [A gateway stayed ready for 10 s after it had lost its only key](bug-gateway-without-any-key-stays-ready.md)
- [Under load, a healthy validator reported an incomplete log](bug-healthy-validator-reports-incomplete-log.md)
- [A validator with a hung batch volume counted as correct](bug-hung-batch-volume-not-counted.md)
- [A validator with a hung write-ahead log was healthy](bug-hung-wal-reported-healthy.md)
- [`--check-stop` passed while another validator rebuilt its id index](bug-index-rebuild-is-not-counted-as-a-fault.md)
- [A peer that was killed during a pause stayed paused](bug-killed-peer-reported-as-paused.md)
- [The status ignored a late link between two other validators](bug-late-link-between-peers-not-counted.md)
- [Late peers were listed last, and not named](bug-late-peers-listed-last.md)
- [A validator that lost only its batches or headers counted as correct](bug-lost-batches-not-counted.md)
- [The fault count omitted a validator that had lost its disk](bug-lost-disk-not-counted.md)
- [A lost disk was not counted if the peers had no snapshot](bug-lost-disk-without-snapshot-not-counted.md)
- [A validator that lost only some of its segments counted as correct](bug-lost-segments-not-counted.md)
- [A validator that had lost its object store counted as correct](bug-lost-store-is-not-counted-as-fault.md)
- [A new network briefly reported its validators as lagging](bug-new-network-reports-lag.md)
- [Refusals for the quota of failures raised no finding](bug-quota-refusals-healthy.md)
- [A validator that recovered from a stall counted as timely](bug-recovering-validator-counted-as-timely.md)
- [A removed member reported that payments had stopped](bug-removed-member-reports-halt.md)
- [Refusals after a key rotation raised no finding](bug-rotated-key-refusals-not-reported.md)
- [`--check-stop` missed a bulk link that dropped everything](bug-silent-bulk-link-not-counted.md)
- [Slow write-ahead log syncs raised a fork alarm](bug-slow-sync-raises-fork-alarm.md)
- [`vatrena status` failed on a later finding code](bug-status-fails-on-unknown-finding.md)
- [`status --dir` reported another node](bug-status-reports-another-node.md)
- [The status allowed the stop of the only validator with disk space](bug-stop-check-ignores-full-disks.md)
- [A planned stop or a suspension left a quorum that needed a full disk](bug-stop-check-ignores-needed-full-holder.md)
- [A stranger could make a node degraded](bug-stranger-raises-findings.md)
- [A suspended member was an anonymous, healthy follower](bug-suspended-member-reported-as-follower.md)
- [Throughput was 0 while the log was dated ahead](bug-throughput-zero-while-dated-ahead.md)
- [Validators' own calls were reported as refused clients](bug-validators-counted-as-refused-clients.md)

## Local keys, state files or output were handled unsafely

- [Two concurrent runs left a corrupt report](bug-concurrent-report-corrupted.md)
- [A rotation of another member's key locked a bank out](bug-failed-rotation-locks-member-out.md)
- [A failed statement left pages of two statements](bug-failed-statement-mixes-pages.md)
- [A client with a fast clock deleted the tokens of every other client](bug-fast-clock-deletes-sequence-tokens.md)
- [`follower init` emptied `accounts.csv`](bug-follower-init-truncates-accounts.md)
- [A network never started if the genesis file was saved in the members' directories](bug-join-in-place-never-starts.md)
- [`member join` marked a lost disk as a first start](bug-join-marks-lost-disk-as-new.md)
- [A failed rotation blocked `change approve`](bug-leftover-key-blocks-approval.md)
- [Polling for the client's lock starved concurrent commands](bug-lock-polling-starves-commands.md)
- [Each timeout of the client's lock leaked a file descriptor](bug-lock-timeout-leaks-descriptors.md)
- [`account open` failed on a read-only key directory](bug-open-needs-writable-key-directory.md)
- [A parse error printed a secret key](bug-parse-error-prints-secret-key.md)
- [A stopped reader blocked every command of its client without a time limit](bug-paused-reader-blocks-pay.md)
- [`pay-file` ignored SIGINT after its send phase](bug-pay-file-ignores-sigint-after-sending.md)
- [39 failed rotations locked a member out](bug-pending-keys-overflow-credential.md)
- [A prepared transport key blocked the start of a single-key validator](bug-prepared-transport-key-blocks-start.md)
- [Queued payments were sent under a rotated encryption key](bug-queued-payments-use-rotated-encryption-key.md)
- [A rejected `account open` locked a bank out](bug-rejected-open-locks-member-out.md)
- [A report that could not be written exited with 1 after all rows were paid](bug-report-failure-exits-1.md)
- [`--report /dev/stdout` destroyed the log to which standard output was appended](bug-report-to-stdout-replaces-log.md)
- [A restored state file gave two payments one sequence](bug-restored-state-shares-pending-sequence.md)
- [A failed write in `rotate-key` blocked the account](bug-rotate-key-crash-blocks-account.md)
- [A repeated `rotate-key` reported a settled rotation as rejected](bug-rotate-key-retry-rejected.md)
- [`rotate-key` installed an old key from the disk](bug-rotate-key-reuses-stale-key.md)
- [A registered `NAME.key.next-2` was not found](bug-second-pending-key-not-found.md)
- [Each `pay` started a new sequence range](bug-sequence-range-per-command.md)
- [A network that was installed as a service never started](bug-service-install-never-starts.md)
- [A rehearsal's `known-changes` kept its members from launching another network](bug-stale-known-changes-blocks-relaunch.md)
- [With a restored state file, a retry reported another payment](bug-stale-state-false-settled.md)
- [With only `submit`, `pay` signed with the replaced key](bug-submit-scope-ignores-next-key.md)
- [A staged file stopped the nodes at the next change](bug-unused-key-file-halts-change.md)

## Other and unknown causes

- [A validator once died from SIGSEGV in a new thread](bug-archive-thread-segfault.md)
- [A failed node did not exit while its log was blocked](bug-blocked-log-prevents-exit.md)
- [A gateway sometimes panicked on SIGTERM](bug-gateway-panics-on-sigterm.md)
- [Polling the validators' health deadlocked the Rust client](bug-health-poll-deadlock.md)
- [The benchmark reported false violations after a long outage](bug-history-checker-lacks-timeout-limit.md)
- [Five gaps in the members' commands](bug-launch-command-gaps.md)
- [`balance MEMBER --json` failed](bug-member-key-not-readable.md)
- [Two followers that listed each other never connected](bug-mutual-followers.md)
- [Python raised built-in exceptions for malformed arguments](bug-python-built-in-exceptions.md)
- [An empty response broke every Python call](bug-python-empty-response.md)
- [Python raised exceptions outside `VatrenaError`](bug-python-foreign-exceptions.md)
- [A scoped log printed 12.50 CHF as 1250](bug-scoped-log-amount-without-decimals.md)
- [The node simulator failed to inject damage on a disk that it had filled](bug-simulator-damages-wal-on-full-disk.md)
- [The simulator reported a vote whose header had rightly left the log](bug-simulator-reports-replaced-header.md)
- [The simulator restarted hosts later than its fault model allows](bug-simulator-restarts-hosts-late.md)
- [A statement listed each cancellation twice](bug-statement-lists-cancellation-twice.md)
- [A validator that a test had stopped settled a payment](bug-stopped-validator-resumes-in-tests.md)
- [A test's `pay-file` process once died from a signal](bug-test-client-dies-from-a-signal.md)
- [Two tests took the listener of a state transfer for the API](bug-tests-connect-to-offer-listener.md)
