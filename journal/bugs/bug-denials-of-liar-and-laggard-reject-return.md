# A liar and a lagging validator made the gateway reject a valid return

**Found by** a model that wrote none of the code.

**Symptom.** With three validators, one false denial and one from a validator that lacked the newest batch gave `RJCT NOOR`.

**Cause.** An absence was repeated at the current height, but a denial was not.

**Fix.** Both libraries repeat a denied lookup at the current height. A node whose execution is behind its own head answers `UNAVAILABLE`. A denial never voids a follow-up.

**Test.** `no_mix_of_failures_reports_a_readable_payment_as_absent_or_foreign` in `crates/client/tests/client/lookups.rs`; `test_denials_of_a_liar_and_a_validator_that_lags_do_not_hide_a_credit` in `clients/python/tests/test_lookups.py`.

**Cost.** A denial takes twice as long. A return or a refusal that names no payment to the bank gets `PDNG` instead of `RJCT NOOR`.
