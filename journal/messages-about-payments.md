# What a message selects, and what a hub reads

## The problem

Twenty bugs of the gateway in 0.6.0 had three false assumptions: a field that is not compared agrees, what one bank writes the other reads back, and today's directory describes an old entry.
Earlier fixes had each added one more compared field.

## The decisions

| Question | Options | Choice |
|---|---|---|
| What does a field prove that the payment lacks, or that is unreadable? | A match: a false `ACSC`. A mismatch: a false, final `RJCT` | Neither. The message gets `PDNG`, and a follow-up uses no id |
| How does a status request learn of a reused id? | List the duplicates of an id: a node answers a second payment with the same ids and date from its log, so there often is none, and a liar could omit one. Refuse every request with only an id: breaks the manual's example. Keep a table in the gateway: instances share nothing | The sender claims a derived id with a `Void` before it reports `AM05`, and the request needs a proof of that id's absence |
| How much must a request quote after a reuse? | All fields: the first version, under which the date and the `EndToEndId` that the manual asks for no longer sufficed. One marker for each field: five lookups | A second marker, only if those two do not tell the payments apart. A request looks up one of the two |
| Who owned a BIC when a payment settled? | No read returns an earlier directory. A lookup at every member: 63 more quorum reads for each failed return among 64. A member in each transaction: does not help stored ones | The signed agent must match, and the hub can name the former bank in `InstdAgt` |
| Compare a document or overwrite it? | Only compare: every unlisted field passes. Only overwrite: the document of another payment would credit that one's customer | The ids, the amount and the details must show that it is about its transaction. All other fields of the ledger are written, and only listed elements are copied |
| What of the other ids in an agent? | Dropping them loses the sort code that locates the creditor's account | The creditor agent keeps all but a foreign BIC. The debtor agent's move to `SplmtryData` |
| How does a hub name a payment whose id does not fit? | Its position in the log: a new kind of id and of lookup. A derived second id: a resending by 0.6.0 lacks it, and is withheld. A rule of the ledger: also stops banks without a gateway | Reversible short forms for the ids that Vatrena derives or recommends. A sender refuses the others |
| Accept or refuse a supplement that 0.6.0 drops? | Accepting it loses the customers at a receiver that is not yet upgraded | Refuse |

## What remains

- A second payment that never reached a sender, or that 0.6.0 rejected, has no marker. A request with only its id is then the same message as one about the first payment.
- The log does not show the routing id of a payment that signs no agent, so its message has the member's present one. If that id moves, and its new owner has such a payment with the same id and quoted fields, a return selected that one, until the ledger [recorded former owners](limits-of-selection.md#a-moved-bic).

## The search

`crates/payments/tests/rule/messages/search.rs` first ran 150 seeds of 40 steps on the gateway's decisions, with a model of the log, and [now runs on the real ledger](search-over-payments-and-messages.md). Three banks reuse ids, forge documents, quote random fields and move a BIC.
A second test takes out each rule in the model, and requires a violation. The first version missed a removed comparison of the debtor agent, until inquiries also misquoted a field. On the code of 0.6.0, the search fails at seed 0.
