# Small receipts, and who sends the certificate

## Problem

At 150,000 payments a second each payment gets two receipts. In the starting design a commit receipt holds a block
header (64 lanes, 2.9 kB) and a certificate (33 signatures, 2.2 kB), and a settlement receipt another certificate. That
is about 8 kB per payment, or 1.2 GB/s to clients, fifteen times the ledger itself. A member that receives half of all
payments would send 600 MB/s. Each of 30,000 connections pays five times a second, so sending a certificate once per
connection saves nothing. These sizes are computed; the large form was never built.

## Options

| Option | Receipt | Cost | Verdict |
|---|---|---|---|
| Hash the lane entries as a Merkle tree | One entry and six digests replace 2.9 kB | 127 hashes per header | Taken |
| BLS aggregate signatures | 48 bytes and a bitmap replace 2.2 kB | An estimated 3.5 ms of pairings per block and validator: 9 cores for 64 validators on one machine, 1.3 ms more on the commit path, and BLS in every client language | Not built |
| Send a certificate once per client *process* | The proof alone, under 1 kB | A group id, and a fallback fetch | Taken |

The last option helps a bank's gateway with many connections, and does nothing for 30,000 independent programs. The
benchmark uses it, with one group per load process, and says so. A receipt saved to a file is always self-contained.

## Two more choices in the same bytes

- The signature covers the transaction id, not the bytes. SHA-512 of 512 bytes takes 0.97 µs here and SHA-256 0.40 µs,
  and the id is needed anyway, so a validator hashes each payment once. The Merkle leaf is the id and the signature.
- Results form a tree per batch under a tree per block. An old receipt is then rebuilt from one batch of about 24 kB,
  not from a block of up to 32 MB.
