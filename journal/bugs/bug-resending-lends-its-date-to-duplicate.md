# A status request about a rejected duplicate got the status of its holder's resending

**Found by** the seeded search of `crates/payments/tests/rule/messages`, in 2 of 60,000 seeds.

**Symptom.** A payment with a UETR settled, and was resent under the next date. Another payment of that date reused its `TxId`, and got `RJCT AM05`. Once the id window had passed the first date, a pacs.028 with the second payment's `TxId`, date and `EndToEndId` got `ACSC`.

**Cause.** The second reuse marker was omitted if the duplicate's date differed from its holder's. But a payment with a UUID can be resent under any date, and a lookup later returns that resending.

**Fix.** The date tells the two apart only if neither has a UUID.

**Test.** `the_date_of_a_duplicate_does_not_select_a_resending_of_its_holder` in `crates/payments/tests/rule/messages/windows.rs`.

**Cost.** One more `Void` for such a duplicate. A request about its holder then needs the UETR, or all fields.
