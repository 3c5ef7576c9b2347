# Execution stopped for a whole rebuild of the index of ids

**Found by** a model that wrote none of the code.

**Symptom.** If execution's own search found a run damaged beyond its parity, the validator executed nothing until the run was rebuilt.

**Cause.** The choice between a search and the certified outcomes was made once per chunk, before the search.

**Fix.** While a search cannot finish, the executor requests the certified record, and takes whichever is available first.

**Tests.** `execution_uses_certified_outcomes_after_its_own_search_has_found_damage` in `crates/execution/src/tests/payment_ids.rs`.

**Cost.** None.
