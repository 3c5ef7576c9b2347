# A read of a hung archive prevented the node's exit

**Found by** a model that wrote none of the code.

**Symptom.** With a hard-mounted archive whose server was down, the node did not exit on SIGTERM.

**Cause.** The stop joined every thread, also one in a system call that does not return.

**Fix.** 25 s after a signal, the process exits with status 1 without the remaining threads. That is safe, since the stores recover from a crash at any point.

**Still open:** without a signal, such a thread holds up the restart at a change of the committee. A deadline there would turn a slow stop into an exit of all validators at once. `read_of_an_archive_that_never_returns_does_not_prevent_a_change` is expected to fail.

**Tests.** `read_of_an_archive_that_never_returns_does_not_prevent_the_exit` in `crates/cli/tests/storage.rs`.

**Cost.** A stop that needs longer, say for a large snapshot on a slow disk, ends with status 1 and loses that snapshot.
