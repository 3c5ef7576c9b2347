# With under 8 validators and f down, commits waited for a catch-up

**Found by** a model that wrote none of the code.

**Symptom.** One of 5 validators was paused for 12 s, and two others then crashed. For 6 s or more, the network ordered 3 to 42% of the load.

**Cause.** The windows waited for the reports of a quorum, or of all but an eighth of the committee, which is nobody below 8.

**Fix.** A block leaves the windows at the limited rate once this node and half of a quorum have it. A validator that lacks it applies no limit if all others have it. Exempting one validator instead let the slowest of three slow links fall 31 s behind; see [the decision](../catch-up-under-load.md).

**Test.** `small_bare_quorum_orders_the_load_while_a_survivor_catches_up` in `crates/lanes/tests/lagging.rs`. Before, 5 validators ordered nothing.

**Cost.** Commits can run further ahead of a survivor's assembly. Admission bounds that by the settlement lag.

**Limit.** That bound [still pauses commits](../catch-up-under-load.md#what-stays) once nothing has settled for about 5 s. In the expected failure `lanes_that_take_over_clients_admit_the_load_during_a_catch_up_of_eight_seconds`, the commit p99 is 2.7 s.

**In 0.8.0,** [result certificates release the windows](../certified-windows.md), which replaces this fix.
