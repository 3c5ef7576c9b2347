# A failed node did not exit while its log was blocked

Found by a model that wrote none of the code.

**Symptom.** With a full pipe as standard error, a node whose disk had failed stopped its threads, stayed as a process and ignored SIGTERM.

**Cause.** The last error was written synchronously.

**Fix.** A thread writes it, and the process exits after at most 2 s.

**Test.** `failed_node_exits_while_its_log_is_blocked` in `crates/cli/tests/change_guards`.

**Cost.** A reader that stays blocked misses that line.
