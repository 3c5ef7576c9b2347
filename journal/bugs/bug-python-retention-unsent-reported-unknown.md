# With retention, Python reported unsent payments as unknown

**Found by** a model that wrote none of the code.

**Symptom.** `send_payment` raised a plain `OutcomeUnknownError` for a revoked credential and for an unreachable network.

**Cause.** The read of the markers before sending used a function that is written for use after a submission.

**Fix.** A denial of that read raises `AccessDeniedError`, and an unanswered read `NotSentError`. Two effects of the read were each seen once and are not fixed: a wrong key under the scope `submit` is reported as a denied read, and a client whose clock is 2 minutes fast could not pay.

**Test.** `test_a_failed_read_of_the_markers_is_no_unknown_outcome` in `clients/python/tests/test_retention.py`.

**Cost.** None.

**Deleted or renamed since.** `test_a_failed_read_of_the_markers_is_no_unknown_outcome`, in 5eb76d6a.
