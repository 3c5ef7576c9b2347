# With only `submit` and a replaced key, a deadline never ended the wait

**Found by** a model that wrote none of the code.

**Symptom.** `pay --deadline` stayed unknown on a healthy network, and advised a repetition.

**Cause.** The absence is denied without the payer's current key, and the denial ended the submission before the validators had reported. The same race could hide `id_used`.

**Fix.** After a denied lookup, the Rust library asks every validator for its report. If a quorum reports `wrong_key`, the command fails and names the key. It reports no rejection, since an earlier attempt may have settled before the key was replaced, which this credential may not learn.

**Tests.** `submitter_pays_a_padded_reference_and_learns_that_its_key_is_replaced`.

**Cost.** One copy per validator, after a denied lookup only.
