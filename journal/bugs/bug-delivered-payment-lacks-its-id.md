# A payment of a file or a command arrived without an id

**Found by** a model that wrote none of the code.

**Symptom.** A batch row, a UUID reference or a sequence reached the hub with only `NOTPROVIDED`, so it could neither return the payment nor find it in the statement. The paying account was missing too.

**Cause.** Ids of over 35 characters were omitted, and a sequence had no form in ISO 20022.

**Fix.** Each has a reversible short form, in the pacs.008 and in camt.053. A payment to a settlement account with any other id that does not fit is refused. `DbtrAcct` is the payer, and a member without a routing id is named.

**Test.** `a_payment_of_a_file_or_a_command_can_be_returned_by_its_delivered_id`, `a_payment_to_a_bank_is_refused_if_no_message_can_quote_its_id` and `a_member_without_a_routing_id_is_named_and_can_be_answered` in `crates/payments/tests/rule/messages/delivery.rs`, and `crates/cli/tests/gateway/round_trips.rs`. Rust and Python share `test-vectors/message-ids.json`.

**Cost.** A reference of 36 to 140 bytes needs a UETR beside it if the payee is a settlement account.
