# A refused transaction was reported as `RJCT` while an earlier attempt was valid

**Found by** a model that wrote none of the code.

**Symptom.** A run ends as unknown, since its transaction is delayed. Within that attempt's validity, the transaction is resent in a message that is refused before sending. It is reported as `RJCT`, and the first attempt then settles.

**Cause.** A refused transaction is `RJCT` if its ids are unused. That is true when it is read, and not final.

**Fix.** A pacs.008 transaction is sent only once each of its ids has a marker on the ledger. A refused transaction with an id that is marked and unused is withheld (`PDNG`). A valid version under the same ids gives it an outcome.
[A local record of attempts](bug-retry-expired-then-settles.md) misses other machines and killed runs. A cancellation would consume the ids, which the corrected message needs.

**Still open.** CSV files, `vatrena pay`, the libraries and earlier versions write no marker. Their delayed attempt can still settle after a refused message with its id was reported as `RJCT`.

**Tests.** `a_transaction_is_sent_after_the_markers_of_its_ids` and `a_refused_transaction_is_not_rejected_while_an_earlier_attempt_is_valid` in `crates/cli/tests/payment_cases`.
`a_refused_transaction_is_not_rejected_while_an_unmarked_attempt_is_valid` is expected to fail.

**Cost.** One `ReserveId` per `UETR` and `TxId`, so up to two further transactions and index entries per payment, and one further settlement before it is sent.

**Deleted or renamed since.** `a_refused_transaction_is_not_rejected_while_an_earlier_attempt_is_valid`, `a_refused_transaction_is_not_rejected_while_an_unmarked_attempt_is_valid`, `a_transaction_is_sent_after_the_markers_of_its_ids`, in 8dd6f8ff.
