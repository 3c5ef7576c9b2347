# Python refused an infinite `timeout_s` or `max_answer_age_s`

**Found by** a model that read the change, before its release.

**Symptom.** `Client(timeout_s=math.inf)` and `Client(max_answer_age_s=math.inf)` raised `FormatError`. In 0.4.0 both clients read, and paid with a `deadline`.

**Cause.** [The checks of arguments](bug-python-built-in-exceptions.md) required every duration to be finite. Only a transaction's validity must be.

**Fix.** Both limits may be infinite. The default validity of a transaction, including a cancellation or a reservation, is then that of the default timeout.

**Tests.** `test_infinite_limit_allows_reads_and_submissions` and `test_validity_is_finite_under_an_infinite_timeout` in `clients/python/tests/test_arguments.py`.

**Cost.** None.
