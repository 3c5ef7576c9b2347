# A validator with a damaged write-ahead log counts as correct

**Found by** a model that wrote none of the code, by zeroing one page.

**Symptom.** The node logged a corrupt region, had neither `data_lost` nor `incomplete_log`, and its peers counted no fault.

**Cause.** That of [the fork after a flipped bit](bug-wal-bit-flip-forks-the-chain.md).

**Fix.** The same. The findings follow from the `DataLost` record.

**Test.** `validator_with_a_damaged_write_ahead_log_waits_for_its_peers` in `crates/node-simulator/tests/seeds.rs`, which requires the finding.

**Cost.** See there.
