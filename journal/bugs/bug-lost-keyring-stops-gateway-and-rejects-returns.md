# After a lost keyring, correct returns were rejected

**Found by** a model that wrote none of the code.

**Symptom.** The documented steps stopped the gateway until the change was in force. A return that quoted the right `EndToEndId` of an earlier payment then got `RJCT`.

**Cause.** The empty fields of an unreadable payload were compared. The steps discarded the keys, although the gateway's credential still had them.

**Fix.** A field that cannot be compared yields `PDNG`, and no id is used. The steps and the gateway's error now restore the keyring from a credential. Starting without the current key stays refused, since the hub would pass payments whose customers that credential can read.

**Test.** `an_unreadable_original_neither_rejects_a_return_nor_uses_its_id` in `crates/payments/tests/rule/messages/selection.rs`, and `a_gateways_credential_restores_a_lost_keyring` in `crates/cli/tests/gateway/round_trips.rs`.

**Cost.** None.
