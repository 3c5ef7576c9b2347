# A payment with a large tag settled without its document

**Found by** a model that wrote none of the code.

**Symptom.** A tag with 3 KB of JSON or 150 prefixed attributes passed the sender, and exceeded the receiver's limit once it was written.

**Cause.** The sender checked the tree that it had read, and the receiver parsed the text that the sender had written.

**Fix.** A document with a `SplmtryData` passes the receiver's parser before it is signed, or the message gets 400. So does one whose conversion from another version would change its instrument or its reason. Tabs and line feeds in attributes are escaped.

**Test.** `a_supplement_is_delivered_as_it_is_or_refused` and `a_message_whose_conversion_changes_its_meaning_is_refused` in `crates/payments/tests/rule/messages/delivery.rs`.

**Cost.** One more parse of each document with a supplement.
