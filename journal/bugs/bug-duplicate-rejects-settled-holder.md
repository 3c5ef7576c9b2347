# A status request about a settled payment got the rejection of its duplicate

**Found by** the seeded search of `crates/payments/tests/rule/messages`, at seed 268, and in 11 of its first 12,000 seeds.

**Symptom.** On a network with an id window, a pacs.028 about a settled payment got `RJCT AM05`, once the window had passed the payment but not a later duplicate. An unchanged resending was enough, if the creditor's BIC had moved in between. A hub that trusts the rejection pays again.

**Cause.** A lookup returns the first transaction whose claim is in force, which by then is the duplicate. The selection assumed that a rejection holds for every payment with those ids. That of a duplicate does not hold for its holder.

**Fix.** A message that also fits the duplicate's settled or reserved holder gets `PDNG`. One that quotes a field which the holder provably lacks still gets `RJCT AM05`.

**Test.** Both tests in `crates/payments/tests/rule/messages/windows.rs`.

**Cost.** One more comparison in memory, only for a rejected duplicate.
