# Under load, a healthy validator reported an incomplete log

**Found by** a model that wrote none of the code.

**Symptom.** Under payments, 0.5 to 0.7% of the answers of `GetStatus` had `has_complete_log = false`. `change submit` refused two of about 140 changes, because validators were "still fetching the log".

**Cause.** The flag required a stored result record up to the certified height. A block is published as certified before its record is written, and a checkpoint's record also waits for the state certificate.

**Fix.** The result store knows its complete height. Records are required up to it, and the later certified blocks are in memory.

**Test.** `certified_block_whose_record_is_not_written_yet_is_no_gap` in crates/storage/tests/storage/result_store.rs.

**Cost.** None.
