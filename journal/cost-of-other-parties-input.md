# The cost of another party's input

**Problem.** Limits counted encoded bytes and charged the submitter, although another party chose the expansion, the CPU time or the outcome.
All figures are from a busy host with 32 cores, so the times are rough.

## Payloads

Stored payloads must stay readable, and a correct sender of 0.6.0 could compress a repetitive text a thousandfold.

| Option | Verdict |
|---|---|
| A payload beyond a ratio is malformed | Stored ones would become unreadable |
| Decrypt on first use, and keep the result | A program that iterates over a page still holds all of it |
| A second envelope version with a ratio, which the ledger requires | Readers would need no height, but a payment in flight at the activation would be rejected |
| **Return a page in parts of 2 MiB of decoded entries** | Chosen for memory. Four tasks take entries in order, so a part exceeds its budget by four entries at most |
| **Senders pad to a ratio of 16, and only the gateway applies it, by the block's protocol version** | Chosen for time. Every other reader still reads such a payload |

The count of attributes is 16,384, which no clear transaction can exceed. The commands and the gateway of 0.6.0 wrote at most 8,064.

Peak resident MiB, one run each unless a range is given. The gateway had the whole backlog at once, and one hub. Its column predates the limit on its decoding, which only lowers the first three rows.

| Payments | Gateway | `feed` | `statement` | `log` | Python |
|---|---|---|---|---|---|
| 9,000 of 672 bytes, each with 16,384 attributes and 190 kB of text | 128 | 81 | 109 | 76 | 118 |
| 9,000 of 672 bytes with 262 kB of text | 97 | 145 | 115 | 74 | 103 |
| 9,000 of 672 bytes with 130,000 attributes | 134 | 82 | 90 | 72 | 102 |
| 600 of 64 kB with 15,000 attributes, padded | 171 | 51 | 52 | 128 | 123 |
| 600 of 65 kB with 10,800 clear attributes | 153 | 51 | 67 | 131 | 128 |
| 1,500 of 17 kB with 262 kB of text, padded | 165 | 81 | 70 | 108 | 120 |
| 25,000 instant payments of 545 bytes with 80 attributes, padded | 229 to 249 | | | | |

The commands were measured with parts of 4 MiB. Python read 300 entries of the rows with thousands of attributes.

**Wrong guesses.** After the division of pages, the gateway still took 260 to 370 MiB. Fewer threads and a shorter purge delay of the allocator changed little.
One cause was its pool of log readers: a hub that alternated between the cache and the log left up to 16, each with a page. The rest was the two full caches
and the allocator's huge pages, which added 30 to 50 MiB. Checking the ratio only before forwarding left 1.5 ms of decoding in each small payment.

**What remains.** The work is proportional to the bytes, but its factor is large. A hub read 37 MiB of payments with the most attributes, which are 721 MiB of XML,
in 7 to 16 s. So a few MiB/s of them keep it behind, within the default quota of 64. A fair share of a hub's time would need a feed that is not in log order.
Namespaces and escapes [raised that factor to 580](bugs/bug-namespaces-expand-delivered-message.md), and it is now at most 32.

## Quotas

| Option | Verdict |
|---|---|
| Exempt the answers that end a reservation, and credit one failure for each late one | Misses payments and returns to an account that the other bank freezes |
| Charge every rejection, but refuse only expected ones | The other bank still spends the quota, and overdrafts then get no outcome |
| **Charge no rejection that is volume, unless it was expected** | Chosen. A signer could always spend the same volume with payments that settle |
| Charge an answer to the payer's member | The payee could pad it |
| **A reservation pays 256 bytes for its answer** | Chosen. The payee's credit also covers late answers, and is at most 32 MiB |

A frozen signer's bytes are not its member's volume. A member could then freeze an account between the screening and the execution of its own `Void`s, and pay nothing.
Counting them for some seconds after a freeze would leave a thief the burst of every credential. So the executor records these signers, and the admitting validator charges the submitter.

**What remains.** A return or the refusal of a recall is its signer's volume, although another bank has prompted it. A hub chooses whether and when to send those.

## The executor's time for each byte

One thread, 128 members, a directory of 49 kB, and the best of three passes over 20,000 of the shortest transactions. At the default quota, 15 ns a byte fill the executor.

| Operation | ns a byte |
|---|---|
| `SetFrozen`, `RotateKey`, `Issue`, `SetCreditLimit`, `Void` | 0.3 to 0.7 |
| `Pay` with a sequence, a reference or a UETR | 0.5 to 1.2 |
| `Reserve`, `Accept`, `RevokeCredential` | 1.5 to 2.5 |
| `Pay` with agents | 2.0 to 3.1, and 27 to 50 [before the index](bugs/bug-directory-searches-stall-execution.md) |
| `OpenAccount` | 1.1 to 3.5, and up to 41 before the index |
| `Pay` with random sequences in a full set; `Recall` with the longest proof; `DeclareReadiness` | 3.8 to 5.4 |
| Empty approvals | 5.4 to 9.3 |
| `Pay` with three UUIDs, two of them not of version 4 | 8.2 to 8.7 |

The other operations share the code of these, and were not measured. Nor were the threads that search the id index and hash the state.
