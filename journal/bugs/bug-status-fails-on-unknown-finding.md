# `vatrena status` failed on a later finding code

Found by a model that wrote none of the code.

**Symptom.** The command of 0.3.0 failed on a 0.4.0 node with "unknown variant", although both reports have version 2.

**Cause.** It parsed codes and states into closed enumerations.

**Fix.** It prints any code as text, and shows a later state as `unknown`. `--json` prints the node's document with all its fields.

**Test.** In `crates/cli/tests/monitoring`: `finding_and_state_of_a_later_version_are_accepted`.

**Cost.** Earlier programs still fail on later codes.
