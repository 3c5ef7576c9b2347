# Restored headers delayed the repair of other damage

**Found by** a model that wrote none of the code.

**Symptom.** A validator started with header 1 damaged, and with later saved headers restored. With two intact peers and `scan_mib_s = 1`, it repaired header 1 after 36 to 41 s, and counted as faulty until then.

**Cause.** The fix of [restored headers that stayed damaged](bug-restored-headers-stay-damaged.md) verified the batches of all restored headers before the first recheck, which requests the repairs.

**Fix.** The scan also rechecks the unrepaired records between those blocks, as it does in a pass.

**Test.** `saved_damage_is_rechecked_while_batches_of_restored_headers_are_verified` in `crates/cli/tests/change_guards/known_damage.rs`.

**Cost.** Up to four rechecks a second during that verification. The resumed pass still verifies those batches a second time.
