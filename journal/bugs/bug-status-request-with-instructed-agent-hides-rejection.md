# An `InstdAgt` hid the rejection of an invalid payment

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.028 with `InstdAgt` and without `DbtrAgt` got `PDNG` with `NARR` for the bank's own payment that a `Void` had rejected.

**Cause.** Without a quoted sender, a `Void` was selected only if no other bank could own the ids. `InstdAgt` always adds one.

**Fix.** A status request selects the bank's `Void`, unless it quotes the bank as the receiver, or a transaction from its `InstdAgt` fits too.

**Test.** `a_status_request_with_an_instructed_agent_selects_an_own_void` in `crates/payments/tests/rule/messages/status_requests.rs`.

**Cost.** A creditor's bank that quotes no agent, and asks about a payment that has not arrived, gets the status of its own `Void` with that id, as in 0.6.0.
