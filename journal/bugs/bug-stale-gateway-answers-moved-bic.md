# A paused gateway applied an answer to the payment of a BIC's former owner

**Found by** a model that wrote none of the code, in a test of [the former owners of an id](bug-moved-bic-selects-unsigned-payment.md).

**Symptom.** One instance of the creditor's gateway was paused while a BIC moved. The new owner sent an instant payment of 80 EUR with the `TxId` of the former owner's open one of 5 EUR. The hub posted its `ACCP`, with that id and BIC, to the resumed instance. It got `ACSC`, and the payment of 5 EUR settled.

**Cause.** An answer to a known reservation used a snapshot of any age, on the assumption that a match shows which payment is meant. But the hub may know a later payment from another instance, and the ledger does not check an answer's agents.

**Fix.** An answer that names its payment's bank only by a routing id waits for a snapshot whose read has begun after the request arrived. Concurrent requests share it. An answer with a `seq:` id or the debtor's member name still needs no read.
A limit on the snapshot's age would not do, since a move, a payment and its answer can all fit in any such limit.

The first fix exempted an answer with a UETR. Two banks can use the same one, and the second test then got `ACSC` for the wrong payment. Such answers now pay the cost below too.

**Tests.** `an_answer_at_a_paused_gateway_settles_no_payment_of_the_former_owner_of_a_bic` and `an_answer_at_a_paused_gateway_settles_no_payment_of_a_former_owner_with_its_uetr` in `crates/cli/tests/gateway/lookups.rs`.

**Cost.** The time to the final status in `vatrena-bench gateway --instant --rate 1000`, whose answers have no UETR. These are three alternating runs of 5 s, with three validators and builds of the test profile, on a busy machine. The gateway took 1.0 to 1.2 cores in all of them.

| Version | Median | p99 |
|---|---|---|
| Before | 105 to 125 ms | 140 to 163 ms |
| With the read | 246 to 328 ms | 412 to 493 ms |
| **And with its account proofs requested concurrently** | 156 to 245 ms | 303 to 330 ms |

Each account proof waits for a head proof and a certified checkpoint. The former owners were read after the directory; now they are read again only if the directory has changed.
An answer that carried the digest of its directory would need no read, but that changes the transaction's format.

## The read waited behind status requests

**Found by** another model. With 18 concurrent pacs.028 of 1,000 requests and one of four validators paused, 10, 32 and 27 of 70 instant payments got `AB05`, against none in three runs before the fix.

**Cause.** All reads of a client shared one limit of 4,096, one connection of 1,024 streams per validator, and the proofs of the current height. The feed did too.

**Fix.** `Client::clone_with_read_queue` gives a client its own of all three, with the same high-water mark. The gateway has one for its snapshots and one for its feed. That costs up to two more connections per validator.

| Version | `AB05` of the 70 payments during the pause | Median time of an answer |
|---|---|---|
| Before, release profile | 29, 23, 15 | 4.6 to 6.3 s |
| Only the snapshots separate, test profile | 60, 0 | 0.7 to 0.9 s |
| **The feed too**, test profile | 0, 0, 0 | 0.6 to 0.7 s |

The machine was heavily overloaded, and only the first three runs of the new builds alternated with the old one. An answer whose `DbtrAgt` has moved, or whose payment is not cached, still makes lookups that wait behind status requests.

**Test.** `a_client_with_its_own_read_queue_does_not_wait_behind_the_lookups_of_its_group` in `crates/client/tests/client/lookups.rs`. No test covers the gateway's use of it.

A return's wait for the memory of its original had no timeout either. It now ends with 429 after 120 s, which `originals_in_progress_are_bounded_by_their_sizes_and_their_wait_by_a_timeout` checks.
