# An unchanged resending did not renew its ids

**Found by** a model that wrote none of the code.

**Symptom.** With a window of three days, a payment was resent unchanged on day 3 and got `ACSC`. On day 4 it was resent under that day's date, and paid again.

**Cause.** Only an executed duplicate renews a claim, and a node answered a resending with an own receipt from the log. Without a window, nothing recorded the day of a resending either, so a window that was adopted later counted from the first sending.

**Fix.** On a network with a window, screening orders a resending if that makes one of its ids last longer, which happens once a day. That needs no new rule of execution. Under protocol version 3, adopting a window renews every claim. [claim-renewal.md](../claim-renewal.md) has the options and what remains.

**Test.** `an_unchanged_resending_renews_its_ids_once_a_day` in `crates/cli/tests/payment_ids.rs`, and `every_outcome_agrees_with_the_reference` in `crates/execution/src/tests/id_histories.rs`.

**Cost.** The first resending of a later day is stored, takes a commit, and appears as a duplicate in the payer's feed. It counts toward the quota of duplicates, and is refused on a full disk.
