# A bad sector under a record's header was repaired only by a restart

**Found by** a model that wrote none of the code, in an audit of relaxed tests.

**Symptom.** The node reported no damage, but `audit` found its results incomplete, and the next start dropped an intact record. The node simulator restarted all nodes and repeated the audit.

**Cause.** A start and an audit find the up to 1,024 headers or results after the last checkpoint by their framing. A record whose payload begins after the bad page is readable through the index, so nothing fetched it, and its framing cannot be overwritten.

**Fix.** A pass of the scan that has met damage in either store ends with a checkpoint of it, just after it has read those records. The index and the record table then have their locations. The simulator's second audit is deleted. A checkpoint after every pass was simpler, but overwrote a damaged checkpoint before the scan had reported it.

**Test.** `scan_repairs_the_framing_of_a_record` in `crates/node-simulator/tests/seeds.rs`, and every random seed.

**Cost.** One checkpoint per store and pass with damage.
