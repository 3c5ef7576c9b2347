# Each timeout of the client's lock leaked a file descriptor

**Found by** a model that wrote none of the code. No release has this bug; dcd304c introduced it.

**Symptom.** While a stopped command held `client.toml.lock`, a following reader reached "Too many open files".

**Cause.** Every timeout left [a blocked thread](bug-lock-polling-starves-commands.md) with its descriptor.

**Fix.** While one such thread is still queued, a further update fails at once.

**Test.** `repeated_timeouts_keep_one_descriptor` in `crates/cli/src/client_state.rs`.

**Cost.** None.
