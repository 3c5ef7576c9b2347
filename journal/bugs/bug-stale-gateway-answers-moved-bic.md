# A paused gateway applied an answer to the payment of a BIC's former owner

**Found by** a model that wrote none of the code, in a test of [the former owners of an id](bug-moved-bic-selects-unsigned-payment.md).

**Symptom.** One instance of the creditor's gateway was paused while a BIC moved. The new owner sent an instant payment of 80 EUR with the `TxId` of the former owner's open one of 5 EUR. The hub posted its `ACCP`, with that id and BIC, to the resumed instance. It got `ACSC`, and the payment of 5 EUR settled.

**Cause.** An answer to a known reservation used a snapshot of any age, on the assumption that a match shows which payment is meant. But the hub may know a later payment from another instance, and the ledger does not check an answer's agents.

**Fix.** An answer that names its payment's bank only by a routing id waits for a snapshot whose read has begun after the request arrived. Concurrent requests share it. An answer with a UUID, a `seq:` id or the debtor's member name still needs no read.
A limit on the snapshot's age would not do, since a move, a payment and its answer can all fit in any such limit.

**Limit.** By a reading of the code, an outdated instance still selects the former owner's payment if the new owner's also has its UETR and every other quoted field.

**Test.** `an_answer_at_a_paused_gateway_settles_no_payment_of_the_former_owner_of_a_bic` in `crates/cli/tests/gateway/lookups.rs`.

**Cost.** The time to the final status in `vatrena-bench gateway --instant --rate 1000`, whose answers have no UETR. These are three alternating runs of 5 s, with three validators and builds of the test profile, on a busy machine. The gateway took 1.0 to 1.2 cores in all of them.

| Version | Median | p99 |
|---|---|---|
| Before | 105 to 125 ms | 140 to 163 ms |
| With the read | 246 to 328 ms | 412 to 493 ms |
| **And with its account proofs requested concurrently** | 156 to 245 ms | 303 to 330 ms |

Each account proof waits for a head proof and a certified checkpoint. The former owners were read after the directory; now they are read again only if the directory has changed.
An answer that carried the digest of its directory would need no read, but that changes the transaction's format.

**A regression, still open.** Another model found that the read shares the client's limit of 4,096 with the lookups of status requests. With 18 concurrent pacs.028 of 1,000 requests and one of four validators paused, 10, 32 and 27 of 70 instant payments got `AB05`, against none in three runs before the fix.
Without those requests none did. The fix stays, since the old bug settled the wrong payment. A separate limit for reads of the directory is untried, and no test shows the regression.
