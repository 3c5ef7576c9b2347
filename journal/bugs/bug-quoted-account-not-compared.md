# A quoted IBAN selected a payment between other accounts

**Found by** a model that wrote none of the code.

**Symptom.** A pacs.028 with both IBANs of a rejected payment got the `ACSC` of an earlier one with `Othr/Id` accounts, and a pacs.004 returned that one. An `InstrId` that the payment lacked, and a second amount or date, were ignored too.

**Cause.** A quoted field was compared only if the payment had it at the same path, and only the first of two amounts or dates was read.

**Fix.** Each side has one account, which is the ledger's or the payload's. Every quoted value must be confirmed, and a repeated element refuses the message.

**Test.** `each_quoted_account_amount_date_and_instruction_id_is_compared` in `crates/payments/tests/rule/messages/selection.rs`.

**Cost.** None.
