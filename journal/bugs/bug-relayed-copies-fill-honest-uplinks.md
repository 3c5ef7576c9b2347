# Byzantine owners filled the honest uplinks with copies for each other

**Found by** a model that wrote none of the code.

**Symptom.** Seven of 16 owners had every honest validator relay each of their batches to all seven. An honest validator sent 1.7 times the ledger, and the p99 until a quorum held an honest batch was 570 to 1,840 ms in six seeds.

**Cause.** A relay cannot see that other relays got the same targets, and it bounded only the sum of all owners' copies.

**Fix.** A correct owner needs about two copies for each batch from a relay, on average. An uplink that is over two thirds full sheds the copies of a lane that has recently asked for over three, or over an eighth of the validators. That gives 171 to 252 ms and at most 1.39 times the ledger. A lower rank for those copies, instead, gave 266 to 415 ms and 1.66.

**Test.** `copies_relayed_to_byzantine_validators_stay_within_the_budget` in `crates/lanes/tests/budget.rs`. It replaces `copies_relayed_to_byzantine_validators_do_not_stall_a_hot_lane`, whose bounds were looser.

**Cost.** A distant owner uses few relays, so busy ones shed its copies until it has chosen others. With 64 validators, an attacker keeps 8 of its 31 copies, which was not measured.
