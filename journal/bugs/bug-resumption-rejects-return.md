# A resumption made the gateway reject waiting returns

**Found by** a model that wrote none of the code.

**Symptom.** When a suspended bank was resumed, some of its resent returns got `RJCT NOOR`.

**Cause.** The client added up `UNAUTHENTICATED` and `PERMISSION_DENIED`. Callers then asked in a second call whether the credential was valid, and the resumption could fall between the two.

**Fix.** The two denials have separate quorums and errors, in Rust and Python. Only `is_outside_scope` says anything about the subject, and the second call is gone. The same fix keeps a refused read from dropping one of two settlement accounts from the gateway's snapshot, which could have given `AC02`, and from withholding a payment that is dated before the horizon.

**Test.** `a_quorum_of_equal_denials_tells_the_scope_from_the_credential` and `no_mix_of_failures_reports_a_readable_payment_as_absent_or_foreign` in `crates/client/tests/client/lookups.rs`.

**Cost.** A mix of the two denials ends a call only at its timeout.
