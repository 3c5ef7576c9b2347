# An empty response broke every Python call

**Found by** a model that wrote none of the code.

**Symptom.** One validator that ended a call with OK and no message caused `AttributeError`, and was never left.

**Cause.** gRPC returns `None` for that, and the client dereferenced it.

**Fix.** It is a `VerificationError` of that validator, so the next one is asked.

**Tests.** `test_empty_response_makes_the_client_ask_another_validator`.

**Cost.** None.
