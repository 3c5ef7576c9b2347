# After a suspension, a file with 1,000 payers was never paid

**Found by** a model that wrote none of the code.

**Symptom.** With a `read-own` credential of another member, every run exited with 4.

**Cause.** `read_accounts` awaited `assume_payer` serially. Its buffered reads were not polled meanwhile, and timed out.

**Fix.** `assume_payer` is a part of each buffered read.

**Test.** `test_a_file_with_many_customers_of_a_suspended_member_is_paid` in `clients/python/tests/test_many_payers.py`.

**Cost.** Up to 128 payers are confirmed concurrently.
