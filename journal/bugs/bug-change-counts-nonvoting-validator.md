# A change counted on a validator that could not vote

**Found by** a model that wrote none of the code.

**Symptom.** One of three validators had an unreachable control port, or a hung write-ahead log. Suspending another was accepted, and stopped the network until that one was repaired.

**Cause.** `change submit` took a current node for one that votes. The bulk plane alone keeps a node current.

**Fix.** A node also reports a blocked store, and the voters to which it has no control connection. A validator counts toward a quorum only without the former, and with connections to enough of the others that count.

**Test.** `change_whose_quorum_needs_a_closed_control_link_is_refused` in `crates/cli/tests/change_guards/timing.rs`. The finder's script covers the hung log.

**Cost.** Two fields in `Readiness`. A member that the change resumes has no control links yet, so [its links are probed](bug-resume-ignores-control-port.md).
