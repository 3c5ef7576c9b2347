# Today's statement failed while the archives were unmounted

**Found by** a model that wrote none of the code.

**Symptom.** `statement --since` failed on an archived block, although the whole period was on the nodes' disks.

**Cause.** The search for the period's first block began in the middle of the log.

**Fix.** It goes backward from the head, and continues above a block that is in an unmounted archive. The result still needs the verified block before the period.

**Tests.** `the_first_block_of_a_period_is_found_without_the_archive` in `crates/cli/src/commands/statement.rs`.

**Cost.** Up to twice as many headers for an old period, and a timeout for each archived one that the search meets.
