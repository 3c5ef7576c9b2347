# Late peers were listed last, and not named

Found by a model that wrote none of the code.

**Symptom.** With 12 of 15 peers delayed, the 3 timely ones came first, and an action referred to validators that no finding named.

**Cause.** If nearly all peers are late, they are `unknown`, since the cause may be local. That state was ranked below `timely`, and `own_delta_breach` had no parties.

**Fix.** `unknown` ranks above `timely`. While some peer is timely, the finding lists the late ones with their delays. The action of `tolerance_low` refers to named validators only if one is known to be faulty.

**Test.** In `crates/cli/tests/monitoring`: `late_majority_is_named_and_listed_before_the_timely_peer`.

**Cost.** None.
