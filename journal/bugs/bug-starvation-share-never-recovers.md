# After one outage, distant correct validators hold the starvation share at its minimum

**Found by** a model that wrote none of the code.

**Symptom.** Three of seven validators have a bulk delay of 0.6 to 1.8 s. After an outage of 10 s of a near one, the ledger stays at 1.8 to 2.8 MB/s of the 4 offered. 0.6.0 has the same symptom.

**Cause.** A validator's recovery from starvation advanced only while the oldest block that it had not reported was under 500 ms old. That age includes its bulk round trip. Blocks keep that age only while the low share delays their release, so the state sustained itself.
A distant validator's request for one lost push also arrived late enough to count as starvation.

**Fix.** Both ages allow for two of the validator's round trips. One that overstates its round trip only counts as starving later.

**Test.** `share_recovers_when_distant_validators_request_no_more_old_batches` in crates/lanes/tests/lagging.rs. Without the fix, the share was still 0.16 instead of 0.6 after 150 s. It replaces a unit test of that name, which had no distance to give to the rule.

**In 0.8.0,** [result certificates release the windows](../certified-windows.md), which ends this.
