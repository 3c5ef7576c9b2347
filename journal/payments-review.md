# Review of payments, privacy and quotas

A model that wrote none of the code acted as a new user at a member bank. It launched four members by `docs/launch.md`, with credentials,
a follower and two currencies, and upgraded a second network from 0.1.0 by the changelog. All runs used a development build on one
heavily loaded machine, once each unless a count is given. It then read the API, the ledger and the payment files' code.

## Findings

Each was reproduced on a running network before the change and tried again after it, except where the last column says otherwise.

| Attempt | Before | Change | After |
|---|---|---|---|
| Use up half of the failure quota, then send payments in the name of another bank's customer, with its public key and no valid signature | An overdraft was refused for the quota and a covered payment for its signature. Bisection gave the exact balance, 123.45 | For a payer that the credential may not read, screening follows the signature check | One answer for every amount |
| Hash guesses of a neighbor's account against the sibling in an own proof | The exact balance, among 20,000 guesses | Customers' leaves are salted | No match |
| Guess a neighboring transaction from the sibling in a settlement proof | By reading: in a payroll, the key, expiry, text and batch id are known, which leaves the payee and the amount | A payment with ids has a nonce in its unused `sequence` | Unit test only. Payments with a sequence stay guessable |
| Send 60 kB `ReserveId` transactions from an empty account, on disks of 400 MiB | All disks were full within 14 s, and every member's payments were refused | A member is refused once its recent bytes exceed the remaining free space | Refused at 187 MiB; another member's payment settled |
| Forge replays of a settled payment | By reading: they were verified without regard to the quota of invalid signatures | That quota applies first | Test on three validators |
| Renumber the `sequence` column of a CSV file that also has `uetr` | Paid twice, and `lookup --uetr` found nothing | Ids take precedence | Paid once, and found |
| After the upgrade, `payroll-payer-edited.csv` under the old batch id | Everyone was paid again, and the original file was then refused | The batch's sequences are looked up in the other accounts whose keys the client has | Refused |
| After the upgrade, `duplicate-2.xml`, and `dropped-1.xml` under a new `MsgId` | Both were paid again | Recognized by content and date | Both are duplicates |
| Grow the state of an upgraded network before it has a directory | By reading: no limit | Admission applies the default limits | Unit test of the rule only |
| Resend a committed payment while two of three validators cannot execute | Refused after 3.0 s | The copy is stored after 100 ms | Committed after 0.13 s. No regression test: no hook stalls certification |

## Options

**Salts.** Every node must derive the same salt, so it has to come from the log. A payment's signature is known to the other party, who
is the likely attacker. A random sequence as a salt needs no new format, but moves every later sequence off the inline range. Withholding
paths from scoped readers would take their proofs away. So a new account's salt comes from its opening transaction, an opening account's from
`accounts.csv`, and an old account's from the whole state when the first directory is adopted. Old roots stay valid. The cost is 17 bytes in a
leaf, which only checkpoints hash; it was not measured. Issuers' and members' accounts are not salted.

**Settlement proofs.** A commit leaf covers the signature, so it is not guessable; a result leaf covers only the id. Putting a blinding leaf
beside each result would cover every transaction and keep the proof's format. It doubles the result tree on each payment's path and changes
every verifier of whole blocks, and was not built.

**Disk.** Charging `ReserveId` as a failure does not help, since a member can pay one cent to itself. A fixed share would throttle a busy
member on an empty disk. The rule is the dynamic threshold of shared-buffer switches. Usage fades over a day and is forgotten at a restart,
so a member that persists takes up to about half of the remainder each day, which the operators see coming.

**Payments of 0.1.0.** The old log has the accounts, the amount and a remittance with the `EndToEndId`, but no UETR and no `TxId`. So a resent
payment cannot be told from an equal new one, and the dates decide. It is paid again if its text is edited, or if its settlement date moves
past the old payment: by any time without an `EndToEndId`, by over 27 days with one. Reserving an id for every old payment would make the
ledger enforce this, but doubles the old log and would refuse a standing order for ever. Each run costs one lookup per sequence range of its payers.

**A UETR at another member** stays a new payment. It needs the other bank's key, and ids shared by all members would let any of them block
another's payment by using its UETR first.

## Attempts that failed

| Attempt | Result |
|---|---|
| The payroll files under one batch id, in turn; 5 races; 3 times at a validator that was killed or wiped; 3 times at one cut off from its peers by stopped proxies | One version was paid, once |
| Every other file of `crates/cli/tests/data/payments`, with ids of its own, and an amount inside `SplmtryData` | As `docs/payment-files.md` says. The two bulks of `step2-two-bulks.xml` share a UETR, so the second is a duplicate |
| Another member's IBAN, settlement account or customer under a wrong agent | `foreign_account`, `wrong_creditor_agent` |
| A new client's `balance` and `statement` at the validator that was cut off | Current answers from another validator |
| Accounts, settlements, all four log contents and forged submissions, without a credential and with each scope; reads at a follower; after a revocation, on old and new connections | Nothing of another bank except with `read-all`; existing and absent subjects got the same status |
| The operator port | Loopback only, and no account names |
| 6,000 idle connections to the API, 1,500 to 2,000 to each other port, 9,000 log streams, 1,024 concurrent lookups | Another member read in 0.02 s; all lookups were answered |
| Overdrafts of 60 kB for 6 s | 9 MiB stored, then refused |
| A CSV file of 105 MB, and a file of 3 GiB for seven commands, under a 2 GiB cap; an invalid genesis key and address; 200,000 nested elements; 600 mutated case files | Refusals by name or ordinary results, and no panic |
| 4,000 payments a second for 60 s on links of 8 Mbit/s | 104,137 were confirmed in 90 s, the others were not sent, and none was unknown |
| The upgrade: old receipt, audit, balances, reruns of paid files, and the old README's Python program with the new library and a credential, on grpcio 1.60 too | All worked |

## What a credential still learns

- Whether another bank's account exists, is frozen or has another currency, from the rejection of a payment to it.
- The number of accounts and transactions, and when a neighboring account changes.
- With `submit` alone, a payment of its own member whose reference it reuses.
