# A network that was installed as a service never started

Found by a model that wrote none of the code.

**Symptom.** Every validator that was installed by the manual reported `data_lost`, and the advised command failed for lack of `descriptor.toml`.

**Cause.** The manual and the container recipe listed four files, and omitted `data/`, which has the mark of the first start.

**Fix.** Both move `data/` and install the descriptor. A copy that stayed behind could later mark a lost disk as new.

**Test.** `service_that_is_installed_by_the_manual_finalizes_blocks`, which runs the manual's lines, in `crates/cli/tests/change_guards`.

**Cost.** None.
