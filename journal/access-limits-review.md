# Limits of access control that stay

These were compared with the promises by reasoning. Nothing here was run.

| Limit | Why it stays |
|---|---|
| A member takes half of the usable disk in a day, and more on later days | [A share must renew](bug-own-lane-fills-disks.md) |
| A revoked credential works at a lagging node until the revoking call returns | [Nothing tells that node](bug-revoked-pending-lookup.md) |
| A rejection shows whether a payee exists, is frozen or has another currency | A payer must learn whether its payment settled, and that alone shows it. Each probe is signed and stays in the log. Balances and payments remain hidden |
| A network without a directory has unsalted accounts | Salts change the state's hash, so stored certificates would not verify. Adopting a directory is the migration |
| One customer can consume another's reference or UETR within a member | Ids are unique per member, so that a payment that is sent again from another account is not paid twice. The ledger cannot tell that from a hostile customer; the member's gateway can |
| A thief of an issuer's first key can use up its approvals | Nothing is issued, and a change of the network replaces the key. Another rule would change the replay of stored logs |
