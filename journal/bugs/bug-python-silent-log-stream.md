# One silent log stream failed Python's `follow_log`

**Found by** a model that wrote none of the code.

**Symptom.** With `timeout_s` 8, the reader failed without asking a second validator.

**Cause.** A stream had only a total time of 9 s, and no allowance for f silent validators.

**Fix.** A stream is opened like any other read, with that allowance, and each block has the timeout of one attempt. Submissions get no allowance, since they promise to end by their timeout.

**Tests.** `test_log_reader_leaves_a_silent_validator`.

**Cost.** A timer thread per block.
