# A batch with known damage is not fetched while its archive is unmounted

**Fixed in 0.6.0** by renewing the request. The test passes. The rest describes 0.5.0.

**Found by** a model that wrote none of the code.

**Symptom.** With two intact peers, the validator still counted as faulty after 60 s. Mounting the archive ends it.

**Cause.** The recheck keeps a record on any error, but requests a repair only for corruption.

**Fix.** None yet. The recheck should also request a tracked batch whose archive is unavailable.

**Test.** `known_damage_is_fetched_while_its_archive_is_unmounted` in `crates/cli/tests/change_guards/known_damage.rs`, expected to fail.
