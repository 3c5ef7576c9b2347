# No recall was sent for two days after the activation

**Found by** a model that wrote none of the code.

**Symptom.** A camt.056 or camt.029 got `PDNG` with `AM05`, and so did a pacs.004 with today's date.

**Cause.** Such a message is dated on the day of its creation, which was before the first horizon. That horizon guards against payments of earlier releases, which had no returns or recalls.

**Fix.** The gateway, the commands and the Python client date a follow-up on the first horizon at the earliest, [if version 3 has ended version 1](bug-withheld-return-settles-after-upgrade.md). That is a fixed day of the log, so a resending gets the same date.

**Test.** `a_recall_on_the_day_of_the_activation_is_dated_on_the_first_horizon` in `crates/payments/tests/rule/messages/selection.rs`, `recall_that_is_dated_before_the_first_horizon_is_sent_once` in `crates/cli/tests/compatibility.rs`, and `follow_up_is_never_dated_before_the_first_horizon` in `crates/types/tests/vectors/rules.rs`.
