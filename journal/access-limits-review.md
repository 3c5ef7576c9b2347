# Limits of access control that stay

These were compared with the promises by reasoning. Protocol version 3 has since [narrowed the two with tests](limits-that-others-can-exhaust.md).

| Limit | Why it stays |
|---|---|
| A member takes half of the usable disk in a day, and more on later days | [A share must renew](bugs/bug-own-lane-fills-disks.md) |
| A revoked credential works at a lagging node until the revoking call returns | [Nothing tells that node](bugs/bug-revoked-pending-lookup.md) |
| A rejection shows whether a payee exists, is frozen or has another currency | A payer must learn whether its payment settled, and that alone shows it. Each probe is signed and stays in the log. Balances and payments remain hidden |
| The load of a denied lookup can show in the time of other reads | [The denial itself is delayed](bugs/bug-denial-time-shows-receipt.md), but reads share threads, caches and a disk |
| A network without a directory has unsalted accounts | Salts change the state's hash, so stored certificates would not verify. Adopting a directory is the migration |
| One customer can consume another's reference or UETR within a member | Ids are unique per member, so that a payment that is sent again from another account is not paid twice. The ledger cannot tell that from a hostile customer; the member's gateway can |
| A thief of an issuer's first key can use up its approvals, or consume an approval's sequence | Nothing is issued, and a change of the network replaces the key. A faulty validator orders whatever the thief signs, so only execution could tell the approvals apart, and verifying all of them lets the thief stall every payment. Leaving the sequence unconsumed would give an unapproved transaction no receipt, and change the replay of stored logs. `forged_approvals_do_not_exhaust_the_limit_of_a_block`, `forged_approval_does_not_consume_the_sequence_of_a_valid_one` |
| Sequences are retired, and revocations are limited | No bounded state can tell all subsets of 2^64 values apart, so it must refuse some unused sequence or revocation. Payment ids have no such limit, and a new administrative key ends all credentials |
| Customers can exhaust their member's pool of ranges | Each account keeps its own 4 ranges and its payment ids. With the default `max_accounts` it takes 7 accounts, and the members can raise that. Another division would change the replay of stored logs. `one_customer_leaves_a_part_of_the_pool_to_the_others` |
