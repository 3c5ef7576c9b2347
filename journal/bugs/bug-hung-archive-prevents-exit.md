# A read of a hung archive prevented the node's exit

**Found by** a model that wrote none of the code.

**Symptom.** With a hard-mounted archive whose server was down, the node did not exit on SIGTERM.

**Cause.** The stop joined every thread, also one in a system call that does not return.

**Fix.** 25 s after a signal, the process exits with status 1 without the remaining threads. That is safe, since the stores recover from a crash at any point.

Without a signal, such a thread held up the restart at a change of the committee. A deadline there would turn a slow stop into an exit of all validators at once. So a node's calls on archived segments run on
threads that hold no lock and that nothing joins (`crates/storage/src/archive_timeout.rs`). After 10 s the archive counts as unavailable until the call returns, which also bounds the number of such threads.

**Tests.** The three tests named `read_of_*_that_never_returns_*` in `crates/cli/tests/storage.rs`.

**Cost.** A stop that needs longer, say for a large snapshot on a slow disk, ends with status 1 and loses that snapshot. A read from a segment costs one `readlink`, and one from the archive a thread.
