# Polling for the client's lock starved concurrent commands

**Found by** a model that wrote none of the code. No release has this bug; 1c4db4a introduced it.

**Symptom.** With 32 to 40 concurrent runs of `pay --timeout 5` and a state file of 30,000 payers, 14 of 1,200 failed to get `client.toml.lock`, and sent nothing.

**Cause.** The [timeout](bug-paused-reader-blocks-pay.md) polled `try_lock`, so the waiting commands had no order.

**Fix.** A thread makes the blocking call, and the command waits for that thread with the timeout.

**Test.** `a_waiting_command_is_in_the_queue_of_the_lock` in `crates/cli/src/client_state.rs`.

**Cost.** A command keeps [one blocked thread](bug-lock-timeout-leaks-descriptors.md) until the stopped holder resumes or ends.
