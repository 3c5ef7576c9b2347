# With retention, `pay --deadline` gives up during a stall

**Found by** a model that wrote none of the code.

**Symptom.** The network stalled for longer than `--timeout`. The command exited with 1 long before its deadline, and could name a denied read. Nothing was sent.

**Cause.** `submit_attempt` read the markers of the payment within `--timeout`, whatever the deadline. It first tried without the payer's key, which the running validators denied.

**Fix.** The command and Python repeat the read until the deadline, unless a quorum denies it. Every such read is authorized by the payer's key.

**Tests.** `deadline_outlasts_the_timeout_on_a_network_that_forgets_ids` in `crates/cli/tests/attempts.rs`, and `test_a_deadline_outlasts_a_stall_before_the_submission`.

**Cost.** None.

**Deleted or renamed since.** `test_a_deadline_outlasts_a_stall_before_the_submission`, in 5eb76d6a.
