# A status request about a settled return got `NOOR` if it quoted the UETR

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.028 with the `RtrId` in `OrgnlTxId` and the payment's `OrgnlUETR` got `PDNG` with `NOOR`.

**Cause.** The UETR was looked up first, among the ids of returns. A return, a recall or a refusal has no UETR of its own.

**Fix.** Such a request is looked up by `OrgnlTxId` alone, and its UETR is compared with that of the payment.

**Test.** `a_status_request_about_a_follow_up_compares_its_uetr_with_the_payment` in `crates/payments/tests/rule/messages/status_requests.rs`.

**Cost.** None.
