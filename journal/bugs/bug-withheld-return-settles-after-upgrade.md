# A return that 0.6.0 had withheld settled after the upgrade

**Found by** a model that wrote none of the code.

**Symptom.** 0.6.0 activated protocol version 2, and withheld a return that was dated before the first horizon. The bank refunded by a payment. A new gateway then settled the unchanged return.

**Cause.** The [fix for recalls](bug-recalls-withheld-after-activation.md) dated every follow-up on the first horizon, assuming that no release had answered one with an earlier date.

**Fix.** A date moves only if version 3 has ended version 1, since 0.6.0 answers nothing on such a network. The gateway, the commands and the Python client share that rule.

**Test.** `follow_up_keeps_its_date_if_version_2_has_ended_version_1` in `crates/types/tests/vectors/rules.rs`, and `test_follow_up_is_dated_later_only_if_version_3_has_ended_version_1` in `clients/python/tests/test_rules.py`.

**Cost.** For up to two days after 0.6.0 has activated version 2, a follow-up is withheld unless its sender dates it on the horizon, as in 0.6.0.
