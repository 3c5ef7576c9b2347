# A payment was rejected as expired, and then settled

**Found by** models that wrote none of the code.

**Symptom.** The first attempt was delayed and ended as unknown. The repetition had a clock two minutes behind, or added a `--deadline`. It exited with 3, and the first copy then paid.

**Cause.** The commands and Python took the expiry of one signed copy for the end of the payment.

**First attempt.** Each client recorded the expiries of its attempts. That missed [rows of files](bug-file-attempt-expired-then-settles.md), [concurrent commands](bug-overlapping-attempt-expired-then-settles.md),
[a full disk](bug-full-disk-hides-recorded-attempt.md) and every other machine. The record is deleted.

**Fix.** Without a deadline, an expiry is `unknown`. After a deadline, the client consumes the claims with a cancellation, and reports `expired` only with its receipt.
The cancellation is a payment of zero, which every version rejects, so it needs no ledger rule. A `ReserveId` would settle, and earlier clients would report that as a success.

**Tests.** `no_attempt_of_any_client_settles_after_an_expiry`, `expiry_of_any_operation_is_final_although_the_state_is_unwritable`, and Python's `test_expiry_ends_the_valid_attempt_of_another_client`,
`test_deadline_is_not_final_while_another_clients_attempt_is_valid` and `test_command_without_a_deadline_reports_no_expiry`.

**Cost.** One more transaction per expiry, which appears as a rejection in the payer's feed. A new attempt needs a new sequence or id, as after any rejection. With a wrong key, a deadline ends as unknown.
