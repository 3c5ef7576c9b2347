# Line breaks became `?`, and a long end-to-end id was dropped

**Found by** a model that wrote none of the code.

**Symptom.** A statement had `?` for tabs and line breaks. A generated pacs.008 lacked an end-to-end id of 36 characters, and cut long names.

**Cause.** Every control character was replaced, although XML has three of them. What did not fit its element had no other one.

**Fix.** Those three stay. Such a text is whole in a `SplmtryData`, and the remittance of a generated follow-up is its `AddtlInf`.

**Test.** `a_generated_message_keeps_line_breaks_and_long_texts` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** None.
