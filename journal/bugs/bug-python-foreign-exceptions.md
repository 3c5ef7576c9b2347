# Python raised exceptions outside `VatrenaError`

**Found by** a model that wrote none of the code.

**Symptom.** A negative sequence, a lone surrogate and a `datetime` as business date raised `ValueError`, `UnicodeEncodeError` and `TypeError`. A BIC with spaces was refused.

**Cause.** These values reached protobuf, the UTF-8 encoder and a date comparison unchecked.

**Fix.** Each raises `FormatError`, and a routing id loses its spaces, as in the commands.

**Tests.** `test_invalid_arguments_raise_format_errors`, and `test_repetition_may_omit_details_and_renew_its_approval`.

**Cost.** None.
