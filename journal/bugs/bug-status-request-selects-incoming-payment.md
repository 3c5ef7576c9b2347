# A status request about a lost payment got the status of an incoming one

**Found by** a model that wrote none of the code.

**Symptom.** A bank's pacs.008 never arrived. Its pacs.028 with the `TxId` and `InstdAgt` got `ACSC`, because the other bank had paid it under the same `TxId`.

**Cause.** The [fix for `InstdAgt`](bug-status-request-ignores-instructed-agent.md) looked the ids up at both banks, and took the only payment that it found. But the payment that a status request means may be absent.

**Fix.** A status request selects another bank's transaction only if it quotes an agent or a UUID, which shows the direction. An `EndToEndId`, an amount or a date does not, since two banks can have equal ones. Otherwise the answer is `PDNG` with `NARR`, and names both remedies. A request without agents still selects the bank's own payment, as the manual says.

**Test.** `a_status_request_about_a_lost_payment_selects_no_incoming_one` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** The creditor's bank must quote an agent or the UETR, as in 0.6.0.
