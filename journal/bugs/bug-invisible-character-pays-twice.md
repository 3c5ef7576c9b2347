# An id with an invisible character was paid again

**Found by** a model that wrote none of the code.

**Symptom.** `INV-1` followed by U+202C, U+2060 or another of six tried characters settled again, with `pay`, a CSV file and Python. A batch id with one paid the whole file again.

**Cause.** Both clients listed seven characters as invisible.

**Fix.** They refuse Unicode's `Default_Ignorable_Code_Point`, the other format controls without a glyph, and the blank symbols. `test-vectors/ids.json` pins the table. Since 0.6.0 may have paid such an id, lookups and returns still accept it, a CSV row with one keeps its outcome, and so does a batch id that is bound.

**Tests.** `references_are_read_as_in_the_shared_vectors` in both languages, and `an_id_with_an_invisible_character_is_not_paid` in `crates/cli/tests/payment_cases`.

**Cost.** An emoji with a variation selector is no id. If 0.6.0 paid such an id, `pay` and a pacs.008 no longer report its status; `lookup` does.
