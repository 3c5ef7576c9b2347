# With retention, `pay --deadline` gives up during a stall

**Found by** a model that wrote none of the code.

**Symptom.** The network stalls for longer than `--timeout`. The command exits with 1 long before its deadline, and may name a denied read. Nothing is sent.

**Cause.** `submit_attempt` reads the markers of the payment within `--timeout`, whatever the deadline.

**Open.** A fix must repeat that read until the deadline, and tell a stall from a denial. Repeat the command, or raise `--timeout`.

**Test.** `deadline_outlasts_the_timeout_on_a_network_that_forgets_ids` in `crates/cli/tests/attempts.rs` is expected to fail.
