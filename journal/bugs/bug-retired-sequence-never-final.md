# A retired sequence never had a final outcome

**Found by** a model that wrote none of the code.

**Symptom.** `lookup` failed, `pay --deadline` stayed unknown, and a state file whose run lay in the gap made every `pay` unknown.

**Cause.** The serving node found no index entry and reported an absence, which the witnesses refused, because the account's set contains retired sequences.

**Fix.** Both use one predicate: a sequence that a certified state contains and a complete index lacks is unused. The commands prove `sequence_retired` from the account's sequences and that absence, and leave a run after any attempt that did not execute.

With `id_retention_days`, nodes keep nothing that tells a retired sequence from a forgotten one. There, the lookup says so at once, and generated sequences move on.

**Tests.** `retired_sequence_has_a_final_outcome`.

**Cost.** None.
