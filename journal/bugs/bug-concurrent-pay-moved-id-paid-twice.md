# `vatrena pay` and a concurrent run with its reference in another field both pay

**Fixed for an `InstrId`, open for a UETR. Found by** a model that worked on the code.

**Symptom.** `vatrena pay --reference X` is delayed after its lookups. A file has an equal transfer with X as its `InstrId`, or as its UETR if X is a UUID. Both settle.

**Cause.** `pay` only read the reservation of that `InstrId` and the aliases of that UUID. It wrote nothing before its payment, so the file found no claim. Python's `send_payment` had the same steps.

## `InstrId`: fixed

**Fix.** Both make [the reservation of a file](bug-concurrent-moved-id-paid-twice.md), and withhold the payment if another version holds it. The receipt of the submission names the holder, so the scope `submit` suffices.
A repetition with a used id reserves nothing, and gets its first outcome. If the reservation has no outcome, the payment is not sent.
With a deadline, the reservation expires at that time. Its expiry proves that the payment cannot take effect either, so the ids are cancelled as before.
The payment cannot be submitted together with its reservation: the ledger would execute it even if the reservation lost.

**Tests.** `an_instruction_id_is_not_paid_while_an_attempt_of_pay_has_it_as_its_reference` in `crates/cli/tests/payment_cases`, and `test_a_file_that_runs_before_a_submission_of_send_payment_is_not_paid_too` in `clients/python/tests/test_instruction_ids.py`.

**Cost.** A new payment with a reference takes one more read for each id, and one more commit. The payer's feed has each reservation as a settled `ReserveId`, which has no amount.
An attempt that ends between the two commits withholds an equal row with that `InstrId` until it is repeated or cancelled.

## UETR: open

**First attempt.** A file reserves a UUID that is its reference as a UETR. The same was tried in `send_payment`, for every spelling. After a settled payment with the reference `str(u)`, it changed three results on which a program for 0.4.0 can rely:

| Call | Without the reservation | With it |
|---|---|---|
| `find_payment(member, str(u))` | The receipt | `OutcomeUnknownError` |
| A repetition that adds the UETR `u` | Settled | `OutcomeUnknownError` |
| Another transfer with the UETR `u` | Settled | `ID_USED` |

A client could resolve the first two. The third follows from consuming the UETR, which is the only claim of the concurrent payment that is derived from the UUID and excludes it. So the attempt was dropped.

**Second attempt.** A row with a UETR took the reservation that `pay` makes for that UUID as a reference, in lower case. The test below then paid once, and the other 165 tests of `payment_cases` kept their results. Two further cases failed, so it was dropped:

- With the reference in upper case, the row was still paid. Each spelling has its own reservation.
- After a row with the UETR U was rejected for insufficient funds, `pay --reference U` for that transfer was withheld (exit 4). Without the change, it settles.

**Possible fix.** Every payment with a UUID in any field would reserve a claim that is derived from the UUID, the payee and the amount. That adds a transaction to each row with a UETR, and a commit to `pay --uetr`. Unlike in the second attempt, all spellings must share the claim, and a rejection must release it, in both commands and in Python. That was not attempted.

**Test.** `a_uetr_is_not_paid_while_an_attempt_of_pay_has_it_as_its_reference` in `crates/cli/tests/payment_cases` is expected to fail.

**Deleted or renamed since.** `a_uetr_is_not_paid_while_an_attempt_of_pay_has_it_as_its_reference`, `an_instruction_id_is_not_paid_while_an_attempt_of_pay_has_it_as_its_reference`, in 8dd6f8ff; `test_a_file_that_runs_before_a_submission_of_send_payment_is_not_paid_too`, in 5eb76d6a.
