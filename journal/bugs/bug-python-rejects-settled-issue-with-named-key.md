# Python rejected the repetition of a settled issue whose approval named its key

**Found by** a model that wrote none of the code, in a test of the fix that added that form. No release had the bug.

**Symptom.** The command settled an approved issue with a sequence. Python repeated it, and returned `SEQUENCE_USED` as a final rejection.

**Cause.** Python recognized only `approval:EXPIRY:SIGNATURE`, so it compared `approval:EXPIRY:SIGNATURE:KEY` as content.

**Fix.** It recognizes both forms, as Rust does.

**Test.** `test_an_issue_with_another_approval_is_a_repetition` in `clients/python/tests/test_status.py`.

**Cost.** None.
