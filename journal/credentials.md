# Credentials

**Problem.** With only the genesis file, a stranger exported another bank's statement and filled every disk. Clients must work with
every node, so that they can fail over, and up to f of those nodes are Byzantine and see whatever a client presents.

## Options

None but the chosen one was built; they fail on paper.

| Option | Why not |
|---|---|
| A bearer token in metadata | The first Byzantine validator that sees it can use it everywhere |
| A token signed per node, or a signed challenge | Safe if bound to the node's key, but every user of a stock gRPC library needs signing code and token renewal |
| A list of keys in each `node.toml` | Every issuance and revocation needs all members to act |
| Credentials registered on the ledger | The first one cannot be registered without a credential, a node that is behind refuses new ones, and state grows with each issuance |
| Ordinary X.509 with the member as authority | The administrative key is Ed25519 and signs under domains. Signing certificates with it directly would be a second protocol on one key |
| **A self-signed P-256 client certificate with the member's signature in a URI** | Chosen. It mirrors the node's own certificate, any TLS stack presents it, and the handshake binds it to one connection |

Only revocations are on the ledger. A credential is checked against the member's current key, so replacing a stolen administrative key
also ends what the thief issued. The price is that a planned rotation ends every credential too, unless the next key has signed it.

The handshake accepts any certificate whose key signs it, and the verdict is the status of each call. A TLS alert would reach a gRPC user
as "handshake failed", and the Python client must complete a handshake without a certificate to fetch the node's.

A command that holds the administrative key issues a credential to itself in memory. That adds no power, and the member directories of
0.1.0 work unchanged.

## What a scope hides

- **Submitting is a read.** The ledger checks the sequence before the key, and the answer to a used sequence is the first transaction's
  receipt. So anyone could fetch any payment by signing nonsense in its payer's name. A forgery now takes one path and gets one answer,
  whether its payer exists and whether its sequence is used.
- **A filtered log has no proof of completeness.** One Byzantine validator could hide an incoming payment. The reader merges f + 1
  validators' streams, which costs f + 1 scans of each block. Whole blocks remain cheaper for a member that may read them.
- **A node that is behind does not know the revocations.** A receipt is true at any age, but a node on an empty disk would serve it to a
  revoked credential. So a node that is not current refuses all reads, and a halted network serves none.
- **Closed later** ([payments-review.md](payments-review.md)): an account proof contained the unsalted hash of the neighboring account. A payee that knows the neighbor's name and key
  can test guesses of its balance. A salt changes the state root, and so needs a new state format.

## Cost

4 validators, 30,000 connections, 20,000 payments a second for 8 s, alternating, on a 32-core machine that other work kept 35 to 86% busy.

| | Cores of the API threads | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| `anonymous_access` | 0.59, 0.58, 0.55 | 93, 89, 87 | 119, 112, 110 |
| Credentials | 0.55, 0.59, 0.59 | 97, 89, 89 | 136, 113, 113 |

The first run with credentials had the busiest machine. It and the second had a p99 of 174 to 262 ms in some of their first four seconds,
which the anonymous runs and the third did not; the cause was not isolated. This was not measured at 150,000 a second.

grpcio 1.60 could not connect because the API shared the mesh's TLS settings, with X25519 only. With P-256 added, it passes the tests.
