# A sequence lookup with a business date reported a paid sequence as absent

**Found by** a model that wrote none of the code.

**Symptom.** With `id_retention_days`, `GetSettlement` with a sequence and a later date returned an absence that no validator would sign.

**Cause.** The serving node and the witnesses had separate predicates, and only the latter ignored the date.

**Fix.** Both call `Settlements::find_position`, which returns a position, an absence or an error.

**Tests.** `consumed_sequence_is_used_for_every_business_date`.

**Cost.** None.
