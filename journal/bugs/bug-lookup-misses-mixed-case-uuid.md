# A lookup missed a UUID that was paid in mixed case

**Found by** a model that wrote none of the code.

**Symptom.** `vatrena lookup`, a dry run and `find_payment` reported a UUID of version 7 as unused, although it was paid in an uncommon encoding.

**Cause.** No claim that a client can look up led to the alias of such encodings.

**Fix.** The lookup of such a UUID as a UETR also searches the alias. Payments from before protocol version 3 have none.

**Test.** `a_lookup_finds_a_uuid_that_was_paid_in_mixed_case` in `crates/cli/tests/payment_cases`, and `test_a_lookup_finds_a_uuid_of_version_7_in_another_encoding` in Python.

**Cost.** One more probe of the index.
