# The scan does not notice a corrupt record header

**Found by** the node simulator, in two of about 700 seeds.

**Symptom.** A byte of a record's size field was corrupted while the node ran. The node reported no damage, also after two passes of the scan, but `audit` refused its directory:
`the headers are incomplete`. With an unreadable first page, no record of the segment could be recognized, and the node kept appending to it.

**Cause.** Reads and the scan locate a record by the index, and verify only its payload. A start and an audit read the records after the last checkpoint by their framing. So the next start
drops such a record and fetches it from peers, and until then the node counts as correct. By reading, a crash could likewise drop batches that a validator has acknowledged since its last checkpoint. No run has lost a payment.

**Fix.** The scan verifies and overwrites the framing, and [the manifest has each marker](../manifest.md#a-bad-first-page).

**Test.** `scan_repairs_the_framing_of_a_record` in `crates/node-simulator/tests/seeds.rs`. Framing on a bad sector was [a separate bug](bug-bad-sector-under-framing.md).
