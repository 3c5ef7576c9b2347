# Guessing nothing, and checking the host

**Problem.** Independent tests, which models made, ran release 0.7.0 as a bank would: in containers, behind load balancers, and with other banks' spellings. They found 16 faults and listed 23 unsafe defaults.
Nearly all had one of four causes: a value was guessed, a probe did not follow the phase of the process, a certificate had no life cycle, or a property of the host was assumed.

One constraint shaped most choices. A running network must roll to this release, and a node that refuses to start counts as faulty. So a start is refused only where going on can lose data or leak it.

## Values that were guessed

| Problem | Options | Choice |
|---|---|---|
| A local `AccptncDtTm` was in the system's zone, which is UTC in a container | Refuse to start without `time_zone`; or refuse only such a time | The second. A hub that writes offsets has no problem, and its gateway keeps working. A time over ten minutes ahead is refused too, which catches a wrong zone east of the configured one. West of it, the time looks stale and gets `TM01` |
| A local time that occurs twice was the earlier one | Refuse it for that hour; or take the nearer one | The nearer one. The readings are an hour apart and the timeout is seconds. A resending may select the other instant, which the comparison of payments ignores |
| Other spellings of `INST` settled without an answer | Treat them as instant; list further codes in a setting; or refuse them | Refuse, without using the ids. The creditor's gateway checks the document against the ledger, and its hub reads the element, so one bank's setting cannot define the meaning. Any word `INST` or `INSTANT` in `PmtTpInf` counts, but `INSTALMENT` does not |
| A reason in `Prtry` became an ISO code | Carry the text on the ledger; or `NARR` | `NARR`. The ledger has four characters for it. A return or recall still delivers the `Prtry` in its document, and one that 0.7.0 stored under the code stays the same message |
| A currency took any decimals | A table of our own; or `iso_currency` | The library. Unknown codes need `--nonstandard-currency` too, since `EUX` is as permanent as `JPY:2` |
| Amounts kept the sender's text | Rewrite only the settled amount; or every amount | Every amount outside `SplmtryData`, unless that would change its value |

## Probes and certificates

- **The operator port** is bound once, and a small thread answers on it before and after the node's own. Closing and binding it again would have reset the queued probes. The rebuild of the batch index is still not resumable, since no probe interrupts it any more.
- **The drain delay** is 10 s, because HAProxy's default check needs 6 s to remove a server, and the stop must fit into the 30 s of Kubernetes and the service file.
- **The API certificate.** Deriving only its key from the transport key is not enough, since aws-lc randomizes ECDSA signatures and OpenSSL compares a self-signed root whole. The `p256` crate signs it by RFC 6979. Its subject is the node's key, so one bundle can have all nodes.
- **Revocation lists.** A certificate whose authority has no list is refused once the file has any list, and two lists of one issuer refuse the start. The verifier applies only one of them, so appending the new list to the old one could have revoked nothing.

## The host

- **Volatile data** is refused. A network whose validators all have loopback addresses only gets a warning, so that `devnet` and the tests need no option.
- **Memory.** The first idea was to derive the defaults from the limit, and to refuse a larger sum. But `member init` has always written every default into `node.toml`, so no existing node would have had a default, and every node below 17 GiB would have refused the upgrade. The settings are now upper bounds, and the node scales them down. About 2.4 GiB of queues and cached results have no setting, and the accounts are not counted.
- **File modes.** A umask for the whole program would have made descriptors and genesis files private, which members pass between users. So the node and `restore` set one, and commands give mode 600 only to files with payment data.
- **The environment** keeps its credentials, region and encryption settings. An endpoint in it is ignored beside `store.endpoint`, and refused without one: ignoring it there would send the requests to Amazon.

## Defaults that stay

| Default | Why |
|---|---|
| `pay` without a key is a new payment | Two equal payments are legitimate, and only the caller knows which it means. Requiring a key whenever the input is no terminal would break every script that follows the README |
| Without `time_zone`, dates become due in the system's zone | A date that is not yet due is refused, and uses no id. A machine east of the bank pays a forward-dated message some hours early. `member init` and `devnet` now write the key, and a gateway warns without it |
| A currency has no maximum payment, and its issuer one key | No amount suits every scheme, and a second key that `member init` generates on the same machine protects nothing. The launch guide now has that step |
| No `[store]` | The node cannot choose a location. Each peer has the whole log, so nothing confirmed is lost. The node warns at its start; a finding would keep a healthy network from ever reporting `healthy` |
| No `id_retention_days` | Never forgetting an id is the only value that cannot pay twice. The status forecasts 90 days ahead when the ids will fill the disk |
| `member_quota_mib_s = 64` | A full disk refuses payments, and loses none. An equal share would cap the largest bank of 64 far below the rate that the network is built for |
| The control port accepts any source | Addresses change with epochs and DNS, and a stale rule cuts a correct validator off, which is the fault that it should prevent. The launch guide says whom to admit |
| A TCP proxy on the control port is accepted | A node cannot detect one. The launch guide now forbids it |
| `member init` writes `keys/` into the node's directory | Every script of a launch uses that path. The node now warns while it sees a key that can move money |
| The store's objects are not encrypted | A key that only the node has would be lost with the disk whose backup it protects. Payloads are encrypted already, and the manual now says what the provider sees |

The list of hubs and the reloading of certificates belong to the gateway's design. A gateway still binds its ports only after it has found its member, which takes a read of the network if a change has added that.
