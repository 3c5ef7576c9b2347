# A payment that was only looked up got a final status, and was paid later

**Found by** a model that wrote none of the code.

**Symptom.** With an id window, a payment that was dated tomorrow, or whose key was missing, got `ACSC` or `RJCT` from an older holder of its ids. A day later, its unchanged resending moved money.

**Cause.** A status from lookups counted as final if each id was used at that time. Nothing was sent, so the holder's claims ended while the later date was still accepted.

**Fix.** It is final only if each id has a claim that is dated on or after the payment's business date. Outside a dry run, no other such status is reported.

**Test.** `a_lookup_gives_no_final_status_while_the_ids_end_before_the_date` in `crates/cli/tests/payment_ids.rs`.

**Cost.** Such a payment is refused or not sent, and gets its status once it can be sent.
