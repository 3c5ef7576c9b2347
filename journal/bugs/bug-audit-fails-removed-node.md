# `audit` rejected the intact log of a removed member

**Found by** a model that wrote none of the code.

**Symptom.** A member was removed while its node was down. After one more start of that node, `audit` reported missing headers, which no peer would serve. No release has this bug.

**Cause.** The audit took every stored header for evidence that all lower ones had been stored. A node stores the two headers around a boundary as soon as it learns of the change.

**Fix.** The check of completeness disregards those headers where they lie above the end of the log. Every other header, the results and the assembled height still reveal a loss.

**Tests.** `boundary_blocks_above_the_log_are_no_evidence_of_lost_headers` in `crates/execution/src/audit/tests.rs`.

**Cost.** The audit of such a node ends at its last contiguous block, and does not verify the two stored headers above it.
