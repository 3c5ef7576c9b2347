# Enumerating submissions against the identity rule

Four reviews had each found further edits that paid twice ([the last](payments-review-4.md)). A model that wrote none of that code stated the rule of
`docs/payment-files.md` as an oracle, and enumerated sequences of submissions over the presence and the equality of each field. Each step runs through the
real commands on three validators, and the payee's statement shows what moved.

```sh
VATRENA_IDENTITY_CASES=50000 cargo test -p vatrena --test payment_identity messages -- --nocapture
```

The oracle checks that no version of a paid payment moves money, that a payment which shares no id does, that "settled" has an equal paid transfer behind it,
and that "rejected" has none. Without the variable, the test runs a sample of 2,352 sequences.

| Family | Varies | Sequences on the final code | Violations |
|---|---|---|---|
| Two messages | Four ids, `MsgId`, payer, amount, date | All 22,000 | 0 |
| Three messages with one transfer | Four ids | All 45,345 | 0 |
| Three messages without `InstrId` | Three ids, amount, date | All 38,640 | 0 |
| Four messages | Four ids, date | A sample of 15,000 | 0 |
| Three files, pacs.008 or CSV | Four ids, batch id, payer, amount, date | A sample of 30,000 | 0 |
| Three submissions, also `pay` | Three ids, amount | A sample of 800 | 0 |
| Three CSV files or commands | Reference, batch id, sequence, payer, amount | A sample of 100 | 0 |

It does not vary the payee, the credential, the retention or the funds, and it has no races and no Python client.

## What it found

No pair of messages broke a promise. Longer sequences did:

| Sequence | Before | Fix |
|---|---|---|
| Only an `InstrId`; then also a `TxId` or UETR, withheld; then only that id | Paid twice in 34 of 10,000 sequences of the second family | The withheld row reserves its added ids, as any other does |
| A UETR and a `TxId`; then another date; then a new UETR | Paid twice | A repetition with another date or `EndToEndId` reserves its qualified `TxId` |
| One id belongs to another transfer, and a second id to an equal settled one | `RJCT` in 398 of 38,640 sequences of the third family | Before any rejection is reported, each id of the row is looked up |
| `pay` with a settled transfer's id and an added or changed detail | `rejected`. With the previous fault, 287 of 2,500 sequences | Unknown, as `pay-file` has it, and its added ids are reserved. Python too |

The last fix changes five expectations in older tests, which required `id_used` for an equal transfer with another remittance or debtor name.

The first oracle was wrong in both directions. It counted a new UETR with a new `EndToEndId` as a double payment after a version without a UETR, or after a CSV
version, although that is the documented exception. And it knew a withheld row as a version only by its UETR, so it missed the first fault until four-step
sequences showed it by chance.

## What still paid again in version 0.4.0

- **A reused `TxId`.** "A payment claims all of its ids" and "`daily-counter-2.xml` must be paid" contradict each other: that file keeps the `TxId` of
  `daily-counter-1.xml`, with a new UETR and a new date, exactly as a resending with those two edits would. The product pays it.
- **A chain that ends without any id of the paid version.** A withheld row reserves nothing if it has another UETR, or if it meets only a reservation, since
  it may be a new payment that must keep its UETR. Sent with only that new id, it is paid. The sender was first told of the possible duplicate.

A credential with only the scope `submit` could still be told `rejected` in the third case above, until [the final check](promise-check.md#final-check-of-040).

## Without exceptions

Version 0.5.0 [ends the inference](bugs/bug-retention-reused-txid-paid-twice.md), so the oracle lost its exceptions for reused `TxId`s, for `InstrId`s and for withheld rows. It also compares a dry run
with each run outside a race. Four families are new. Version 0.4.0 fails the default sample of 8 of the 11 families.

| Family | Sequences on the final code | Violations |
|---|---|---|
| Each of the five families of messages and files above | 12,000 | 0 |
| Retention of 2 days, with steps on days 0, 3, 4 and 7 | 12,000 | 0 |
| Payers that are frozen during any of three steps | 12,000 | 0 |
| Two concurrent messages after a first one | 12,000 | 0 |
| The scopes `submit` and `read-own`; three submissions, also `pay` | 400 each | 0 |

The first version of the fix failed in four ways:

| Sequence | Fix |
|---|---|
| A dry run skipped the `InstrId` of a row whose other id belonged to another transfer | It looks that up too |
| A withheld row named a lapsed id as its original, and so did not renew it | A lapsed id goes before any other finding |
| A rejected transaction, then a withheld one with only the `InstrId`, then new ids: paid | The reservation of the withheld one binds all but the holder that it names |
| The same with two payers: `RJCT` for a version of a withheld row | The `InstrId` gets a marker, as any id of another transfer does |

A model that wrote none of the code found that the rewritten oracle had lost three checks: another amount under an added id, the rejection of a paid row without ids, and "settled" without
a shared id or batch id. They are restored, and `the_oracle_detects_wrong_histories` keeps them.

The oracle keeps two exceptions. A CSV row that is withheld for its batch id or sequence binds nothing, since it is corrected under the same ids. And the ledger's rejection of a
transaction stays its outcome after a new attempt with the same `InstrId`.

## Access, tried with one-off scripts

| Attempt | Result |
|---|---|
| A client of one follower, with another bank's credential or only `submit`: `lookup`, `balance`, `statement`, `feed` | Denied, in the same words for present and absent subjects |
| The follower is paused during a payment | `lookup` finds it. A statement within the age limit omits it, and names the lower height. Without upstreams every read fails |
| Credentials revoked before a restart, during it and during a stall, sent only to that validator, which replays 300,000 payments | None of 45 attempts settled; a valid credential settled 82 |
| `archive` as root with umask 077, for nodes of another user | They serve an archived receipt after a restart |
| One member stores 560,000 payments, about 230 MiB, on disks of 360 MiB that are archived | Never refused |
| The same with payments of 3 kB on 300 MiB | Refused with 161 MiB free, while another member paid. `archive` moves nothing before the index has a run, which takes 400,000 ids or 16,384 blocks |
