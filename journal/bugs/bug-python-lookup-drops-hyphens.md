# Python's `find_payment` returned the receipt of another reference

**Found by** a model that wrote none of the code.

**Symptom.** The lookup of `20270110-000000000042-000000000007`, which was never sent, returned the settled payment whose reference has the same 32 digits without hyphens.

**Cause.** The lookup parsed its text with `uuid.UUID`, which drops hyphens at any position. The ledger, and Rust's lookup, accept them only at a UUID's positions.

**Fix.** It uses `normalize_id`, the package's one rule for the encodings of a UUID. No other code passes a caller's text to `uuid.UUID`.

**Test.** `test_a_reference_with_the_digits_of_a_uuid_is_another_id` failed without the fix.

**Cost.** None.
