# Refusals after a key rotation raised no finding

Found by a model that wrote none of the code.

**Symptom.** After a member rotated its administrative key, all its systems were refused, and no node reported `clients_refused`.

**Cause.** Only a signature of the present key distinguished a member's client from a stranger.

**Fix.** A node keeps the last 16 administrative keys of each member, beginning with the genesis key. They only attribute refusals. The ledger keeps no former keys, so the node writes them to `data/admin-keys`; at first, a restart forgot them.

**Test.** `credential_of_a_rotated_key_is_refused_and_attributed_to_its_member` and `credential_of_an_intermediate_key_is_attributed_after_a_restart`.

**Cost.** The holder of a former key can raise the finding. A rotation costs one synced write. A node does not learn a key that was in force only below a transferred snapshot, or between two of its looks at the ledger, as in a catch-up.
