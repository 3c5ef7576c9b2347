# A file that 0.4.0 paid with `--ignore-title` is withheld in a rerun

**Found by** a model that wrote none of the code.

**Symptom.** Without a batch id, each paid row is a duplicate from another file. No money moves unless its id is replaced.

**Cause.** Version 0.4.0 recorded no title under that option.

**Open.** The ledger cannot tell such a payment from one of an untitled file of another month, so accepting it would restore [a false settlement](bug-ignore-title-false-settled.md). Remove the title to see the rows as settled.

**Test.** None is expected to fail: `a_row_with_an_id_stays_settled_when_its_title_is_ignored` in `crates/cli/tests/payment_cases` requires that a titled row is withheld after a payment without a title.
