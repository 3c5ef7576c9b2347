# A refused transaction is reported as `RJCT` while an earlier attempt is valid

**Found by** a model that wrote none of the code.

**Symptom.** A run ends as unknown, since its transaction is delayed. Within that attempt's validity, the transaction is resent in a message that is refused before sending. It is reported as `RJCT`, and the first attempt then settles.

**Cause.** A refused transaction is `RJCT` if its ids are unused. That is true when it is read, and not final.

**Open.** A delayed attempt leaves nothing on the ledger, and [a local record of attempts](bug-retry-expired-then-settles.md) misses other machines and killed runs. Only a cancellation makes the rejection final.
That consumes the ids, so the corrected message could not be sent under them, as the manual promises and as a sender needs for one wrong `CtrlSum` or date. Reporting every refusal as `PDNG` would leave invalid transactions without an end.
Finish a run that ended as unknown before sending another version of its file.

**Test.** `a_refused_transaction_is_not_rejected_while_an_earlier_attempt_is_valid` in `crates/cli/tests/payment_cases` is expected to fail.
