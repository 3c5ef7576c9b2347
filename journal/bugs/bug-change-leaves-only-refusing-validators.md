# A change suspended the only validator that accepted payments

**Found by** a model that wrote none of the code.

**Symptom.** Two of three validators had less than `min_free_disk_mib` free. A change that suspended the third was accepted, and no payment settled afterwards.

**Cause.** A validator with a full disk votes and certifies, so it counted toward the quorum, and nothing required a validator that accepts payments.

**Fix.** `Readiness` has `lacks_disk_space`, also for a suspended member. `change submit` refuses a change if a ready validator has space, and none of the next committee has. While none has, every change stays possible.
A faulty validator can send the same report as the third one, and no other report contradicts it. So `--allow-full-disks` skips this check, and no other.

**Tests.** `only_validator_with_disk_space_is_suspended_only_on_request` in `crates/cli/tests/change_guards/readiness.rs`, and `full_disks_prevent_only_the_removal_of_a_validator_with_space_that_a_quorum_needs`.

**Cost.** One field and one option.
