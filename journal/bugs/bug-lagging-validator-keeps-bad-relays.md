# A validator that caught up never reported the relays that failed it

**Found by** a model that wrote none of the code.

**Symptom.** Beside Byzantine relays, pushes brought a lagging validator 21 to 82% of the new bytes, so it had to fetch the live ledger too.

**Cause.** A miss was reported when its fetch started, which is after the fetches of all older blocks. An owner counts a copy without a report as delivered after 1 s.

**Fix.** A request that still waits for the pacer after half of that time is reported then. Reporting it at once was worse: after all links had been 2 s slower, false reports left a longest assembly delay of 191 ms instead of 17.

**Test.** `validator_reports_a_lost_push_while_it_catches_up` in `crates/lanes/tests/lagging.rs`.

**Cost.** None measured.
