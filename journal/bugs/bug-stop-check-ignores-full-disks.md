# The status allowed the stop of the only validator with disk space

**Found by** a model that wrote none of the code.

**Symptom.** Three of four validators refused payments for lack of disk space. The fourth was `healthy`, showed "1 more may fail", and passed `--check-stop`. After its stop, every payment was refused.

**Cause.** The count of validators that may fail considered only the quorum. A validator with a full disk still votes and stores the others' batches, so it is no fault, and it told its peers nothing.

**Fix.** A validator now reports a lack of space with its storage faults. The spare count leaves one validator that accepts payments, and the finding `validator_disks_full` names the full ones when they are what limits it. `--check-stop` fails on the last validator with space, and still passes on a full one, whose operator must be able to enlarge its disk.

**Tests.** `only_validator_with_disk_space_may_not_fail` in `crates/cli/tests/monitoring/tolerance.rs`, and `spare_count_leaves_a_quorum_with_disk_space`, since [one validator was too few](bug-stop-check-ignores-needed-full-holder.md).

**Cost.** A full validator sends one more byte to each peer four times a second. One that lies about its space lowers the spare count by at most one.

**Not changed.** A bulk link that silently drops packets counts as connected until its idle timeout of 15 s. In the same review, the status was wrong 14 s after such a fault and right after 25 s. The manual states that delay.
