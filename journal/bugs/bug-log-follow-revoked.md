# `log --follow` never ended after a revocation

**Found by** a model that wrote none of the code.

**Symptom.** It reconnected 25 times a second, and a supervisor saw a running process.

**Cause.** It retried every error.

**Fix.** It exits with 1 when a quorum denies access, as `feed --follow` does.

**Tests.** `following_log_ends_with_its_credential`.

**Cost.** None.
