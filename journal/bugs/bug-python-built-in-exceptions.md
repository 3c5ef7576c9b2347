# Python raised built-in exceptions for malformed arguments

**Found by** a model that wrote none of the code.

**Symptom.** Malformed `attributes`, other arguments of a wrong type and missing files raised `AttributeError`, `TypeError` or `FileNotFoundError`, although `VatrenaError` is the base class of every error.

**Cause.** The encoder and the file loaders relied on the type annotations.

**Fix.** The methods of `Client`, `PaymentDetails`, the encoder and the file loaders raise `FormatError`. That for a file is also an `OSError`, and a `FileNotFoundError` or `PermissionError` where it was one, so existing handlers catch it.
Other functions, such as the methods of proofs, do not check the types of their arguments.

**Tests.** `clients/python/tests/test_arguments.py`.

**Cost.** A few type checks for each transaction; not measured. `attributes=None` and a timeout of NaN are refused at once.
