# A rejected payment read `ACSC` once its reuse marker had expired

**Found by** a model that wrote none of the code.

**Symptom.** With an id window, a second payment under a `TxId` got `RJCT AM05`. The first one was resent on a later day. After the marker had expired, a pacs.028 that fitted both got `ACSC`.

**Cause.** The gateway took the absence of the marker as proof that the id was not reused. A resending renews the id, but not its marker.

**Fix.** That absence counts only while a marker from the payment's first day, or from the quoted date, would be in force. The first fix ignored that date, and [a resending under a new one](bug-resolution-forgotten-before-holder.md) then got `PDNG`. Renewing the markers instead would need two lookups for each resending, in every client.

**Test.** `a_reused_id_stays_ambiguous_while_a_resending_renews_it` in `crates/payments/tests/rule/messages`.

**Cost.** The debtor's bank must quote all fields of a payment that is older than the window, unless it quotes a resending's date within the window.
