# An index rebuild reads an archived file that is still being restored

**Open.** **Found by** a model that wrote none of the code, on real processes. It has no test yet.

**Symptom.** All nodes wait to rebuild their header index, and the copies return slowly. The network stays halted until the indexes are deleted again. A restore by renaming works.

**Cause.** `archive_wait.rs` resumes as soon as the file can be opened.
