# Lookups missed a UUID of version 7 in another encoding

**Found by** a model that wrote none of the code.

**Symptom.** A row was paid with its UUID in upper case. In lower case, `pay-file --dry-run` said `not sent`, and Python's `find_payment` returned `None`. The ledger paid it only once.

**Cause.** Such a UUID is claimed as it is written, and both looked up only their own encoding.

**Fix.** Both also look up the seven common encodings and the UETR. A dry run does so under protocol version 3, if its credential can read the payer's member.

Uncommon encodings were [fixed later](bug-lookup-misses-mixed-case-uuid.md).

**Tests.** `a_dry_run_finds_a_uuid_that_was_paid_in_upper_case` in `crates/cli/tests/payment_cases`, and `test_a_lookup_finds_a_uuid_of_version_7_in_another_encoding` in `clients/python/tests/test_answers.py`.

**Cost.** Up to seven more reads for each unused UUID of another version than 4.
