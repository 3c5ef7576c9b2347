# A test's `pay-file` process once died from a signal

**Found by** a model that wrote none of the code. **Not reproduced; the cause is unknown.**

**Symptom.** `a_file_with_more_duplicates_than_the_read_queue_holds_reaches_its_new_rows` failed once, at a load average of 200. The client had no exit code and no output. 18 further runs passed.

| Candidate | Evidence |
|---|---|
| A timeout, a limit or a parent-death signal of the harness | Its timeout panics, and it sets no limit. Only a devnet's validators have a parent-death signal. The test sends only SIGSTOP and SIGCONT, to a child that it has not reaped |
| A stack overflow, a panic or a failed allocation | Each prints a message |
| SIGSEGV, SIGILL or the OOM killer | The kernel logs them, and its log has none |
| SIGPIPE | Rust ignores it, and no code restores it |
| The handlers of SIGINT and SIGTERM | They lead to an exit code, and no code raises a signal |
| SIGABRT from aws-lc, which aborts without output if its entropy source fails | Possible. 23,195 initializations, half of them on one core, had no failure |
| A signal from another process | Possible. The machine was shared, and its 32,768 process ids wrapped about every 20 s, so a stale id could name the client |

**Change.** The harness now prints the signal and the command line of a process that ends without an exit code, which tells the last two candidates apart. No test fails every time.

**Deleted or renamed since.** `a_file_with_more_duplicates_than_the_read_queue_holds_reaches_its_new_rows`, in 4c2a55dd.
