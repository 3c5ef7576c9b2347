# The disk metric measured another volume than the log's

**Found by** a model that wrote none of the code.

**Symptom.** With `data/batches` on a volume of its own, the node was `healthy` until it refused payments, and `vatrena_disk_available_bytes` described another disk.

**Cause.** The status and the lanes' disk reserve measured `data/`, while admission measured `data/batches`. No other volume was measured.

**Fix.** All three measure `data/batches`. The finding `disk_space` also names any other volume of `data/` or of its entries that is nearly full.

**Test.** `each_volume_of_the_data_directory_is_measured` in `crates/cli/tests/monitoring/disk_shares.rs`.

**Cost.** None. The status has the further field `low_space_volumes`.
