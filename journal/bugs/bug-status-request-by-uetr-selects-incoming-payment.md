# A status request by UETR got the status of an incoming payment

**Found by** a model that wrote none of the code.

**Symptom.** A bank sent funds back in a pacs.008 that kept the incoming UETR, and that POST was lost. Its pacs.028 with the UETR and `InstdAgt` got `ACSC`.

**Cause.** The [earlier fix](bug-status-request-selects-incoming-payment.md) assumed that a UUID shows the direction. A UETR is unique only within a debtor's bank.

**Fix.** That exception is deleted: only a quoted agent selects another bank's transaction. The bank's own payment with the UETR still ends the search.

**Test.** `a_status_request_by_uetr_about_a_lost_payment_selects_no_incoming_one` in `crates/payments/tests/rule/messages/status_requests.rs`.

**Cost.** The creditor's bank must quote an agent beside the UETR, as in 0.6.0.
