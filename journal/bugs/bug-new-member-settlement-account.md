# A member could take a joining bank's settlement account

Found by a model that wrote none of the code.

**Symptom.** A member opened `bank-x.EUR` before bank-x joined, and received the payments to it. An account named `bank-x`, or like a new currency's issuer, blocked the change.

**Cause.** Names were reserved only for present members, and a name is known before the change that needs it.

**First fix, removed.** The change renamed the customer's account, and its name passed to the new holder. Signatures, sequences, ids, receipts, feeds and scopes all assume that a name denotes one account
for ever. Models found five bugs in it: [a replay](bug-renamed-account-replay.md), [a rerun that paid twice](bug-reopened-name-rerun-paid-twice.md), [a rejected transaction that executed](bug-rejected-transaction-executes-for-new-issuer.md),
[lost receipts](bug-renamed-account-lookup-absent.md) and [a leak](bug-next-holder-reads-renamed-payments.md). No release had it.

| Option | Verdict |
|---|---|
| Refuse the change while a name is taken | The squatter reads each proposal, and takes the next name |
| Reserve the names at the first approval | Proposals circulate before that |
| A character that only a change may use | One mistyped payee in the log would stop the clients of 0.4.0 |
| Names that contain their own hash | An account that is opened under 0.4.0 with such a name would change the replay |
| Join under a sponsor's account prefix | Needs no new rule, but a directory first, and protects no payment |
| Redirect payments from the taken name | One name would denote two accounts |
| **The newcomer gets another name** | Chosen |

**Fix.** The action `protect_names` lists the needed names that are taken. Each gets a substitute that derives from the boundary's hash. From then on, the ledger credits no account that is named like another member's settlement account.

**Why it is safe.**

- No code changes an account's name or member, so everything that is keyed by a name keeps its meaning.
- The boundary's hash covers every earlier opening, so a substitute is free unless 76 bits of a hash were predicted. A new member or issuer is created at the boundary, and only its member can open a substituted settlement account. So a change that lists its new names cannot be blocked, and a squatter costs at most one more proposal.
- The rule on credits compares the name with the present members and currencies at each transaction. It holds whenever the name was opened, and whether or not it is listed. It covers `Issue` and credit limits, which would fund a squatter as well as a payment.
- A settlement account is substituted only while another member holds it, which is permanent. A row that names only an agent signs that agent, so it never settled at the old name, and resolving it to the substitute repeats nothing.
- Clients derive the substitutes from the certified change, without reading an account.
- The action needs [an operation that no stored log has](bug-upgrade-reexecutes-rejected-approval.md), so those replay unchanged.

**Tests.** `crates/ledger/tests/ledger/changes/names.rs`, `crates/cli/tests/change_guards/names.rs` and `test_client_derives_the_substitutes_of_taken_names`.

**Cost.** A new action, which nodes and clients before 0.5.0 cannot decode. A squatter can force a long name on a member, an issuer or a settlement account. A customer that has a settlement account's name is paid only with its own member as the creditor agent.
