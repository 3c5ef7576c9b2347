# A repeated `rotate-key` reported a settled rotation as rejected

**Found by** a model that wrote none of the code.

**Symptom.** The advised repetition with `--sequence` ended with `sequence_used` and exit code 3.

**Cause.** The repetition generated another key, and so was another instruction.

**Fix.** A rotation that names no key does not compare the key, like any detail that a repetition omits. It installs the key of the receipt, and deletes its own.

**Tests.** `repeated_rotation_reports_the_first_outcome`.

**Cost.** A repetition leaves an unused key pair in a token.
