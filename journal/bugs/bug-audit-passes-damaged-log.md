# `audit` passed a damaged log

**Found by** a model that wrote none of the code.

**Symptom.** With one flipped bit in a header, it passed after 2 of 31 blocks. With one in a batch and no checkpoint, it reported that the node had stopped before it had the bodies.

**Cause.** The read-only stores discarded the damage that their scan found, and the audit took the first absent record for the end of the log.

**Fix.** The end of the log needs evidence. The audit fails if a header or a result record is absent below a stored one; if damage follows the highest record; if a body is absent although its block was executed or the scan met damage; if the bodies reach more than 16 blocks beyond the headers; and before a state transfer has chosen its snapshot. Only a proper prefix of a record is a torn tail. Damage that a repair has superseded passes.

**Tests.** `detects_a_flipped_bit_in_any_record_that_no_checkpoint_covers`, `detects_a_truncated_store_by_the_results` and `refuses_a_node_that_has_not_chosen_a_snapshot` in `crates/execution/src/audit/tests.rs`.

**Cost.** A node that stopped while it fetched older headers, or whose tail a power loss tore, must run again before it passes. Up to 16 headers that are cut off cleanly look like a killed node.
