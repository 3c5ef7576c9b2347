# A node's first status said that its API refuses nothing

**Found by** CI: an expected failure passed once, because it read a follower's first status.

**How it showed.** The first `/status` after a start had no `read_refusal` and no `submission_refusal`, although the API refused both (150 of 150 starts).

**Cause.** The API's report began as its default, and only the API's monitor thread wrote it. The API starts after a state transfer, or after the decision against one.

**Fix.** The report begins with both refusals.

**Test.** `first_status_of_a_follower_without_an_upstream_reports_refused_reads`, seen to fail without the fix.

**Cost.** None.
