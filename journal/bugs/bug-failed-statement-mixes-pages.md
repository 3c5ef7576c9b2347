# A failed statement left pages of two statements

**Found by** a model that wrote none of the code.

**Symptom.** A `statement --out` that failed after its second page left the earlier first page beside new later ones.

**Cause.** Each page replaced its file as soon as it was written.

**Fix.** All pages are written to temporary files first. The earlier first page is deleted before the others are renamed, and replaced last.

**Test.** `a_failed_statement_replaces_no_page` in `crates/cli/tests/statements.rs`.

**Cost.** The directory needs room for both statements.
