# The scan does not take a medium error of a direct read for a bad sector

**Found by** a model that wrote none of the code.

**Symptom.** It was found by reading, and not shown on a device.

**Cause.** Linux returns `ENODATA` for a medium error and `EILSEQ` for a failed integrity check of a direct read. Only `EIO` counted.

**Fix.** All three count as a bad sector.

**Test.** `medium_error_of_a_direct_read_is_corruption` in crates/storage/src/error.rs.

**Cost.** None.
