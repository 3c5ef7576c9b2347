# No payment is refused while a separate index volume fills, and all validators exit together

**Found by** a model that wrote none of the code.

**Symptom.** With `sequence-index/` on a volume of 13 MiB and `min_free_disk_mib = 5`, payments settled until all three validators exited.

**Cause.** Only the volume of `batches/` was measured.

**Fix.** The node refuses payments while any volume of a directory that grows with them is below `min_free_disk_mib`, and warns at twice that. A volume that is smaller than the setting has the default. A nearly full volume of the headers or the results also causes an eviction.

**Test.** `a_nearly_full_index_volume_makes_the_node_refuse_payments` in crates/cli/tests/tiering_cases.

**Cost.** A node with a small separate volume refuses payments earlier.
