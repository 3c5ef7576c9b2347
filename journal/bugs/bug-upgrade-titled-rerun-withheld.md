# A titled file with ids was withheld after the upgrade

**Found by** a model that wrote none of the code.

**Symptom.** Version 0.4.0 had paid it. Its title needed `--ignore-title`, with which each row was a duplicate from another file.

**Cause.** The option removed the title from the source of each row.

**Fix.** [The title is always a part of the source](bug-ignore-title-false-settled.md).

**Tests.** `a_row_with_an_id_stays_settled_when_its_title_is_ignored` in `crates/cli/tests/payment_cases`.

**Cost.** None.
