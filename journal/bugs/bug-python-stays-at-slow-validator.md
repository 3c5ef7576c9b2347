# Python never left a slow validator

**Found by** a model that wrote none of the code.

**Symptom.** A validator that answered just within the timeout made every `accept_payment` time out.

**Cause.** Only a failure moved the client.

**Fix.** After an answer that took a third of an attempt's timeout, the next call begins at another validator.

**Test.** `test_client_leaves_a_validator_that_answers_just_in_time` in `clients/python/tests/test_lookups.py`.

**Cost.** If all validators are that slow, the client connects to each in turn.
