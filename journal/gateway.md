# The ISO 20022 gateway

## The problem

No bank could connect to 0.5.0. It rejected an ordinary pacs.008 unless both customers were ledger accounts, took 294 ms for each `pay-file` process, and delivered no incoming message.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| What does the other bank get? | The sender's header and transaction, in the encrypted payload | Rebuilding the XML from attributes loses repeated structures. The attributes stay, since the status table compares them |
| How is output valid? | A grammar of 247 types, generated from the schemas, checked by both gateways | libxml2 would parse outside input in C. Checking only at the sender trusts another bank |
| Other versions? | Rename, wrap in the new choice, and move the rest to `SplmtryData` | A mapping for each pair of versions is far more code |
| How does a payer learn of a resolution? | From the member's feed. A lookup follows 1 s after the timeout, and at once for a resending | A long poll for each payment is one read for each payment |
| Do instant payments between customers' accounts take two phases? | No, only between agents | No gateway has the customer's key, so every such payment of an existing file would expire |
| Which elements are ids between agents? | Always the UETR and the `TxId` | With an unclaimed `TxId`, a lying bank could give two payments the id by which a hub books |
| What if the decryption key is outdated? | The gateway exits | It would reject every instant payment with `FF01` |
| One limit for all requests? | Payments and other messages have separate ones | Two banks whose buffers are full of waiting payments could not answer each other |

## Wrong guesses

- **An answer needs no look at its payment.** The first version derived the reservation's key from one id. An independent test got `ACSC` beside a `TxId` that then expired, and a replayed answer
  settled a newer payment with a reused id. The gateway now keeps its open incoming payments, or else looks one up, and compares what the answer quotes.
- **Text can be forwarded as it is.** The gateway read ` INST` as `INST`, but a hub might not, and would credit a reserved payment. Ids and codes are now normalized, and the page has `is_instant`.
- **Other accounts mean another payment.** One message yields other ledger accounts in the other settlement mode, so its resending got `RJCT` although it had settled. It is now withheld.
- **The default window of HTTP/2 suffices.** Under overload, `h2` closed a connection for too many short frames. The window now allows for some on each of 4,096 streams. `a_burst_of_short_requests_does_not_close_their_connection` provokes it by pausing the gateway.

## Checks

160 random messages, generated from the four forwarded schemas, went through two gateways. `xmllint` accepted every output, and no leaf was lost.
The fuzz target ran 3.2 million inputs without a finding, before the last fixes.

## Speed

[performance.md](../docs/performance.md#gateways) has the figures. The profile is flat: parsing the request 18%, feed verification 15%, compression and encryption 13%, HTTP/2 and TLS about 14%, writing
the incoming message 9%, and signing 6%. The 8 cores allow 400 µs for one message in each direction, and it takes 330.

| Change | Gain by itself |
|---|---|
| Inline strings in the XML tree (7a1a9f38), since allocation was a sixth of the profile | None: 30.0 to 30.3 against 30.2 to 30.3 µs for both parses, and 6.6 to 6.7 against 6.4 to 6.7 cores. Removed |
| Verifying one page of a feed on several threads | Not shown. Delivery at p99 was 119 to 123 against 112 to 116 ms, but the two builds shared a target directory, so the second may have lacked the change |
| Skipping the signatures of certified feed entries | Not measured. They were 5.6% of the profile on a CPU with AVX-512 IFMA |
| A pool of PKCS#11 sessions | Not measured against one session. SoftHSM kept 2.3 cores busy under overload, so it seems to serialize part of each call |
| At most 32 concurrent signatures | Not measured. Before it, an overloaded token could block every thread of the runtime |

Not tried: decrypting only the entries that yield a message, not parsing a payment again at its resolution, and a cheaper compression level. The first two matter most for instant payments.

## What a message quotes

A model that wrote none of the code got false statuses from two assumptions. The first was that ids alone select a payment, unless the network has an id window. But a rejected duplicate has the id of a settled payment on every network, and the counters of `TxId`, `InstrId` and `RtrId` may overlap.
Now every quoted field that a resending cannot change must agree: the agents, the amount, the `EndToEndId`, the element of the id, the type of the original message, and the date unless a UUID is quoted.

The second was that the original is a part of what a return states. The hub states only its id, and the gateway looks that up, so the same bytes got another original once the id was used again, and a settled return got `RJCT`.
Looking up the return's own id first would add a proof of absence to every return. Instead, a duplicate is compared again under the original that its holder carries, which needs no read.
