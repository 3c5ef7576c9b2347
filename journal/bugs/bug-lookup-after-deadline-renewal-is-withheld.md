# A lookup withheld a payment that a resending after its deadline had renewed

**Found by** a model that wrote none of the code, testing [that renewal](bug-resending-past-deadline-does-not-renew-id.md).

**Symptom.** With a window of two days, a payment settled on day 0 and was resent after its deadline on day 2. On day 3, `vatrena lookup` said withheld, and Python's `find_payment` raised `WithheldError`.

**Cause.** The lookup returns the renewing `Void` with its holder. A `Void` has no transfer, so the comparison could not tell that the holder was the same payment.

**Fix.** If a lookup returns a cancellation whose holder has the same ids and business date, it reports that holder's outcome. At first the gateway still compared a status request with the `Void`, so another amount got `ACSC`; it now compares the holder.

**Tests.** `a_lookup_finds_a_payment_that_was_renewed_after_its_deadline` in `crates/cli/tests/payment_cases`, `a_request_is_compared_with_a_payment_whose_ids_a_cancellation_has_renewed` in `crates/payments/tests/rule/messages/windows.rs`, and `test_a_lookup_finds_a_payment_whose_ids_a_cancellation_has_renewed` in `clients/python/tests/test_answers.py`.

**Cost.** None.
