# A pacs.008 that 0.6.0 had paid was refused, and its correction was paid

**Found by** a model that wrote none of the code.

**Symptom.** Release 0.6.0 paid a `TxId` with U+2060. After the upgrade, its resending got 400, and the message without that character was paid again.

**Cause.** The parser dropped all ids of such a transaction, so nothing was looked up.

**Fix.** It keeps the ids, and the transaction is only looked up, as one with a future date is.

**Test.** `an_id_with_an_invisible_character_is_kept_for_a_lookup_and_not_sent` in `crates/payments/tests/rule/messages`.

**Cost.** The lookups of such a transaction.
