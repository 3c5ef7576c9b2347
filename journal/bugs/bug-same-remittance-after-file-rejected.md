# A settled row was rejected when `pay` repeated it with identical values

**Found by** a model that wrote none of the code.

**Symptom.** `pay-file` settled a row with a sequence, whose remittance had a trailing space, a decomposed accent or CRLF. `pay` with the same values exited with 3, and Python returned `SEQUENCE_USED`. Also, the JSON of an unknown outcome under a settled sequence had `"sequence": null`.

**Cause.** Only files normalize texts, and repetitions were compared byte by byte.

**Fix.** The commands and the Python client compare the remittances of payments in the normal form of files. The signed bytes are unchanged. The JSON has the sequence.

**Test.** `remittance_is_compared_in_the_normal_form_of_files` in `crates/cli/tests/attempts.rs` and `clients/python/tests/test_cancellation.py`.

**Cost.** Under one sequence or id, equal transfers whose remittances have the same normal form are one payment.
