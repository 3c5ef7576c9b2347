# `lookup` reported an added member's payment as unused

**Found by** a model that wrote none of the code.

**Symptom.** As the first command after a change, `lookup` searched only the members of its genesis file. Other commands and Python refused an added member or currency, and `account open` took the first currency for the only one.

**Cause.** Members and currencies were read before any connection had followed the changes.

**Fix.** `lookup` searches again if the epoch has changed meanwhile. A command or Python call that meets an unknown name first verifies a current block. `account open` and `member approve` read before they choose. The freshness bound of a read, its hedge delay and the block interval follow the latest epoch.

A client without a credential file still needs a genesis file in which its own member is active, since it issues its credential before it connects.

**Tests.** `commands_use_an_added_member`, `commands_use_an_added_currency`, `test_first_call_can_name_an_added_member_or_currency`.

**Cost.** One more read for an unknown name, so a misspelled one is reported only while the network answers.
