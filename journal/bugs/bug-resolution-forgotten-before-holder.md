# A resolution was forgotten before its reservation

**Found by** a model that wrote none of the code.

**Symptom.** After midnight, a settled instant payment was reported as reserved, and its resending got only 503.

**Cause.** A duplicate keeps the holders of its own block, but their resolutions were looked up under the current horizon. Validators so signed that a resolution was absent.

**Fix.** A resolution is looked up, and its absence is checked, under the horizon down to which the index keeps holders. Both use `Genesis::find_lookup_horizon`. Execution is unchanged, so this holds under version 2 too.

**Test.** `a_resolution_is_kept_as_long_as_its_holder` in `crates/execution/src/tests/payment_ids.rs`.

**Cost.** None: the index already had these entries.
