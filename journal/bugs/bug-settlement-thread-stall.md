# One member's forgeries delayed everyone's settlements

**Found by** a model that wrote none of the code.

**Symptom.** 32,000 transactions with a wrong key and used sequences delayed other members' settlements at that validator by 4 to 10 s.

**Cause.** The one settlements thread looked up the first user of each claim, in old batches, before it answered the next block. No budget covered that work.

**Fix.** These lookups run in the read pool, in the submitter's turn and within the CPU budget of reads. They cannot be skipped for a wrong key: the transaction may be the one that settled before its payer's key was replaced.

**Remains.** The time of that answer still depends on whether the claim is used.

**Test.** `lookups_for_forgeries_delay_no_later_settlement` in `crates/node/tests/api/isolation.rs`.

**Cost.** The answer to a stored duplicate waits behind its own credential's reads.
