# The directory of members, and limits on state

## The problem

Members had no BIC, so a payment to the wrong agent's customer settled. Any member could open any account number, and any number of
accounts. Ten million rejected payments with scattered sequences added 570 MiB to every node. All three need new rules in the ledger,
while a log of version 0.1.0 must replay to the same results and roots under the same chain id.

## When new rules apply

| Option | Result |
|---|---|
| Only to transactions of version 2 | A member that wants to fill the state sends version 1 |
| From a height in `node.toml` | Two operators who type different heights fork the state, and an audit needs more than the genesis file |
| From the first transaction of a new kind | One member could impose the default limits on all |
| **From the adoption of a directory by a quorum** | Chosen. No old log contains one, and a new genesis file starts with one |

The cost is an upgrade step, and that an old network has no limits until it is taken.

## Who assigns a BIC

First come, first served would let a member take another's BIC, which is the fault again. Approving each member's entry separately takes
n × q transactions, 2,112 for 64 members, and lets overlaps arise between approvals. So the members approve one whole document, and one
function validates it for the genesis file, the command line and the ledger. Validation is quadratic, so the ledger does it only for the
approval that completes a quorum.

Reserving only declared prefixes would leave a member that declared none unprotected. So an IBAN can be opened only under the opener's own
prefix. Other unreserved names stay free, because nothing says whose they are; the check of the creditor agent covers payments to them.
An account that was opened before the directory keeps its member, for the ledger cannot know whose money it holds.

## Where it is stored

Snapshots are verified by the state root alone, so the directory has to be under it. A second tree would change the certified statement,
and a new account could collide with an existing name. The frozen flag was one byte with two values. A third value, followed by a record,
leaves every old leaf and snapshot as it was. It costs 16 bytes per account in memory.

## Limits

At the limit of sequence ranges, the ledger could retire the account's lowest gap, as it does at 65,536. That would silently end another
system's counter for good, so it refuses the new range instead. A pool alone would let one customer block its bank's others, so each
account has a few ranges of its own.

One `Ledger`, no node: one member tries to open a million accounts, and then sends ten million unfunded payments with random sequences.

| | Accounts | Ranges | Resident memory |
|---|---|---|---|
| Version 0.1.0 | 1,000,000 | 10,000,001 | 412 MiB |
| With the default limits | 100,000 | 800,001 | 40 MiB |

A node holds two copies of the accounts and of the state tree. Executing ordinary payments among a million accounts took 479, 519 and 319 ns
before and 299, 437 and 535 ns after, alternately, on a loaded machine; the noise exceeds any difference.
