# Confidential payloads

## The problem

In 0.5.0 every validator stored every payment in clear text. A third bank found the creditor's name of a pacs.008 on its own disk, and `lookup` showed it both names and the invoice text.
The id of a CSV row was an unkeyed digest of the row, so it confirmed a guess of a salary's text too. [docs/payloads.md](../docs/payloads.md) describes the result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are the public keys? | The directory; the genesis file and its changes | The genesis file. A client needs no read for a key, the state format stays, and the activating change can set all keys of an upgraded network. The directory is approved as a whole, and does not exist on the oldest networks |
| Where is the envelope? | The remittance, behind a magic prefix; a field of the header | The field. The first version used the remittance, but a stored binary remittance can start with any prefix, and the benchmark's tags would have had it once in 65,536 payments |
| HPKE for each payment, or for a session key? | Two X25519 key agreements and two key generations per payment; one seal per 65,536 payments | A session key. Each envelope still has both slots (136 bytes), so a reader needs no earlier transaction. The first option was not measured |
| How does a client with only `submit` recognize its own payment? | Give it the decryption key; a deterministic ciphertext; keyed digests | Two keyed digests of 8 bytes. The first option lets a payroll system read the whole bank's payments. The second changes with a rotation |
| How does a scoped client learn the payee's member? | An account proof; account prefixes; the ledger checks the recipient; an unproven read | An unproven read, from the own validator or a quorum. A proof shows the balance. Prefixes do not cover all names. The ledger's check comes too late, since the wrong member then has the ciphertext. The cost is that `submit` now shows whether an account exists, which a rejected payment showed before |
| How do readers get the plaintext? | A second type beside `Transaction`; attach it to the transaction | Attach it. The status table, `describe` and camt.053 needed no change. The price is that an encoded copy loses it; see below |
| What if a digest key is missing? | A random one; one derived from the payer's key; refuse | Refuse before sending. With a random one, each resending after a crash would be withheld. A payer's key is rotated |
| The text of an invalid row's `Void` | Encrypt it; drop it | Drop it. It quoted the row's cells, and the sender's report has the same text |

The id of a batch's binding stays unkeyed, so that a client with any key finds it. Its text names the key by a fingerprint. A client without that key refuses the file, and a binding without a fingerprint selects the old row ids.
That choice is made for each member, since every release from 0.2.0 on bound a batch at each paying member before it paid there. One choice for the whole file would depend on which settlement keys the client has, and could pay twice.

## What went wrong

- **`statement` showed empty names.** It spooled the encoded transactions, which dropped the attached plaintext. Three existing tests and another model found it.
- **An idle client used a replaced key.** We had assumed that a client learns of a change when it connects, but an idle one sends before it hears anything. The holder of a stolen credential read that payment.
  A client now reads the head first unless it has verified a block of the last 10 s. A read before every payment would cost Δ each time; under load, the receipts are such blocks.
- **A needless leak.** The first version also looked up the unkeyed binding of a file without a batch id, in case an earlier release had stored one. A run against the 0.5.0 program showed that none had, so the lookup only showed a node the file's digest.
- **Compression emptied the fault tests.** Over twenty storage tests filled segments with remittances of zeros, which now take 32 bytes. They use random text now, and so does the node simulator.
- **The test protocol rejected a remittance,** which validators no longer see. It rejects an amount.

## Measurements

Release builds of the commit before this change and of 3a9a9352, alternately, three runs each. A devnet of 4 validators on tmpfs shared a 32-core machine with a load average of about 160, so the wall times are noisy and the CPU times say more.
The pacs.008 has 100,000 payments, each with two random names, an end-to-end id and an invoice text.

| | Before | After |
|---|---|---|
| pacs.008, wall time | 5.06, 5.18, 4.43 s | 4.18, 5.14, 5.01 s |
| The client's CPU time | 8.5, 7.9, 7.5 s | 10.1, 11.1, 10.7 s |
| The client's peak memory | 233 to 241 MiB | 266 to 279 MiB |
| Its rerun, wall time | 3.75, 4.16, 5.11 s | 3.79, 4.94, 5.30 s |
| Its rerun, CPU time | 7.7, 8.4, 7.3 s | 9.6, 12.1, 11.3 s |
| Bytes of one such transaction | 392 to 397 | 533 |
| 400,000 CSV rows without a payload, CPU time | 22.8, 24.0, 22.5 s | 23.4, 23.4, 22.5 s |
| The same, wall time | 8.43, 8.64, 10.26 s | 16.30, 7.23, 7.77 s |
| `pay --remittance`, one process | 0.11, 0.17, 0.11 s | 0.14, 0.13, 0.14 s |

So encryption costs the sender about 27 µs of CPU time for each payment, and a payment without a payload nothing that shows. An earlier measurement of such a file, on a quieter machine, took 4.2 s.
The envelope has 183 fixed bytes, of which compression wins back about 45. The transaction is 4% above the log's budget of 512 bytes; the two slots are what to shrink next.

The reproduction `customer-data-at-other-banks` is now the test `a_third_member_neither_stores_nor_reads_a_customers_data`.
