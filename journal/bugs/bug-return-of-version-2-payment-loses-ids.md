# The return of a payment of protocol version 2 lost the original's ids

**Found by** a model that wrote none of the code, testing the expansion limit across an upgrade. No release had it.

**Symptom.** A gateway of 0.6.0 sent a payment with 20 or more invoices, and its payee returned it after the activation of version 3. The payer's hub got a pacs.004 with `OrgnlEndToEndId` `NOTPROVIDED`, and without the original's parties.

**Cause.** The feed's reader applied the expansion limit of the follow-up's block to the original too, which 0.6.0 had not padded.

**Fix.** The original has the limit of its own block. Only a settled follow-up proves that height, so any other keeps the limit.

**Test.** `the_original_of_a_settled_follow_up_has_the_expansion_limit_of_its_own_block` in `crates/client/src/feed/decoding.rs`.

**Cost.** A bank that sent an unpadded payment under version 2 can have it decoded again with each settled recall of it.
