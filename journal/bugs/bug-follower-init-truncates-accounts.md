# `follower init` emptied `accounts.csv`

**Found by** a model that wrote none of the code.

**Symptom.** With `accounts.csv` already in the follower's directory, or linked there by an earlier run, the command exited with 0 and left the file, and every hard link to it, with 0 bytes.

**Cause.** Any failure of `hard_link`, also `EEXIST`, fell back to `fs::copy`, which truncates its destination. That was the source's inode. `devnet` likewise replaced an `accounts.csv` in its directory.

**Fix.** An existing destination is never written: an equal file is kept, and another one is refused before a key is generated. The copy across file systems is atomic. `devnet` refuses a directory that has the file but no network.

**Tests.** `crates/cli/tests/existing_files.rs`; both failed before the fix.

**Cost.** None at run time.
