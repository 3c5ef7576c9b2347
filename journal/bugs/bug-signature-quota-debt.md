# One credential's burst put its whole member into debt

**Found by** a model that wrote none of the code.

**Symptom.** One credential sent 13,500 invalid signatures at once. Up to 6,400 were verified against a burst of 500, and the member's other credentials were refused for up to 10 s.

**Cause.** The whole queue was screened against one remaining token, and charged after its verification. The member was then charged with all of the credential's excess. Failures that are known only after settlement had the same effect.

**Fix.** The ingress thread screens, verifies and charges 384 transactions at a time. A charge that finds the credential's quota exhausted is that credential's debt alone.

**Tests.** `a_burst_of_invalid_signatures_is_verified_only_within_the_quota` in `crates/node/tests/api/isolation.rs`, and `a_credentials_debt_is_not_charged_to_its_member` in `crates/api/src/access.rs`.

**Cost.** The verification threads are joined after every 384 transactions. The effect on throughput was not measured.
