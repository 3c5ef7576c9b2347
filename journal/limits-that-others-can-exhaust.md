# Limits that another party can exhaust

**Problem.** Three limits were shared between a party and those who could harm it. The [review of access](access-limits-review.md) had left two of them, because a new rule
would have changed the replay of stored logs. Protocol version 3 removes that obstacle. The options were compared by reasoning and arithmetic; only the chosen ones were built.

## An issuer's 16 approvals per block

The executor verified each approval, at tens of microseconds, since only the ledger knows the second key. So a block took 16 per issuer, and a thief of the first key could fill them
with forgeries. That also blocked the approved rotation that would have removed the thief.

| Option | Verdict |
|---|---|
| Admission verifies approvals | A Byzantine validator orders the forgeries anyway |
| Count only valid approvals | The thief then stalls the executor |
| A limit per lane | 64 lanes cost 64 times as much, and the ledger knows no lanes |
| The `verify` threads read the second key from the ledger | They run ahead of it. An issuer that changes its key moves the work back to the executor |
| **The remittance names the key** | Chosen. The `verify` threads need no state, and the ledger compares two keys |

The approver's text and signature are unchanged, and the sending command appends the key. The old form keeps its limit, so it cannot affect the new one.
A transaction without a verified approval is also no longer the issuer's volume, with which the thief could have exhausted the issuer's quota.

**What stays.** An unapproved transaction consumes its sequence or ids, so the thief can block an approval whose sequence or reference it knows.
That transaction is also the *cancellation* that `--deadline` sends: the holder of the first key ends the issue alone, and then reports `expired`. The ledger cannot tell this holder from a thief.
If it claimed nothing, no issue could ever be reported as expired without a second approval, since another approval of the same reference may exist.
The remedy is now a rotation under a generated sequence, which the thief learns in time only from a Byzantine validator that receives it; then a change replaces the key.
`forged_approval_does_not_consume_the_sequence_of_a_valid_one` remains an expected failure.

## A member's pool of sequence ranges

Seven accounts of 65,536 ranges took the default pool of 400,000, and left every other customer its own 4.

| Option | Accounts that exhaust the default | Verdict |
|---|---|---|
| An account may hold as many as remain free | About 25, one after another | Too few |
| Half of the pool only for accounts with few ranges | About 17,000 | Halves what large payers have, at the activation |
| 16 ranges of its own for each account, beside the pool | None | The bound on the state rises from 8 to 20 ranges per account |
| **A second pool, only for accounts with fewer than 16 ranges** | 33,334 more | Chosen. It refuses nothing that version 2 accepts, and the bound rises to 12 |

**What stays.** The seven accounts still keep the others at 16 ranges. Any bounded state must refuse some gap; sequences that count up, generated ones and ids need no further range.
A customer can also use another's id, because ids are unique per member so that a resending from another account is not paid twice.

## Returns and refusals in the quota

A return carries its original with a certificate, so it is several times as large as the payment that prompts it. A bank that sent payments to closed accounts could so exhaust
the quota of a hub that returns them automatically, and stop that hub's own payments.

| Option | Verdict |
|---|---|
| Charge the return to the original payer | The payee then spends the payer's quota, with a return of each payment |
| Each payment prepays its return, as a `Reserve` does its answer | Every payment would cost several times its size |
| A quota of their own | Doubles what a member can store |
| **They use only the first half of the burst and of the disk share** | Chosen. It is a rule of admission, and changes no outcome |

Returns can wait, since they have the whole id window. **What stays:** the prompting bank can delay the hub's returns to third banks, unless the hub sends those first.

## Independent check

A model that wrote none of this read the arguments, the approval check and the tests, and ran nothing. The arithmetic is right, and the chosen rules do what is stated. **None of the three remainders is shown to be unfixable,** so they stay known issues.

| Remainder | Verdict |
|---|---|
| A thief consumes an approved sequence or reference | The argument holds only while the first key alone may cancel. The approver could sign a cancellation together with the approval, which the sender keeps until the deadline. An unapproved transaction could then claim nothing, and `expired` would still have a proof. That needs a new format of approvals, and was not tried |
| Seven accounts keep the others at 16 ranges | A bounded state must refuse some gap, but not because of another account. A fixed bound per account, without a pool, removes the interference, and takes ranges from large payers. So this is a trade-off. About 33,000 further accounts still reduce the others to 4 |
| A customer uses another's id | Holds. Ids must span a member's accounts, and a frozen account's rejection is final only if it uses its id |
| One bank delays the returns to others | The text claims no impossibility. A share of that half of the quota for each prompting bank would narrow it further, and was not tried |

Only the first has an expected failure.
