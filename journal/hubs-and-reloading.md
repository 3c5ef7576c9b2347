# Hubs, the audit log and reloading

**Problem.** Every certificate of the client CA could pay, and nothing recorded which one had. A new certificate or credential needed a restart, a rotation of the administrative key ended the gateway's credential at once,
and a rotation of the encryption key made a gateway exit.

## Choices

| Question | Choice | Why not the alternative |
|---|---|---|
| What names a hub | The SHA-256 of its public key | The authority can issue any subject name. The hash of the whole certificate changes at each renewal |
| How a change is noticed | The files' hashes, every 250 ms. A new content must be seen twice | A signal can be forgotten on one instance, and `inotify` misses a replaced symbolic link. An editor's truncated file would admit nobody for a moment |
| A new credential | A second client with its own follower, which takes over once it has read the accounts and the feed | A client has one identity and one keyring, in every connection and cache. Replacing them in place would mix two, and a bad credential would be noticed only by failed requests |
| A hub that may read one stream, and asks for both | 403 | Its cursor would skip the other stream unnoticed |
| Where the audit log goes | Standard output, which nothing else uses | A file needs rotation, and a service manager has that |
| A blocked audit log | 503 after 16 MiB | Dropping lines would hide the requests of an incident |
| A missing decryption key | 503 for messages in both directions | A hub would book reduced messages, and answers would be rejected for a payload that is only unreadable here. An exit also ends the metrics that show the cause |

The first version logged `reloaded the credential` at the takeover. The next step then ended the old credential under the instant payments that still awaited their answers, and those got 503 after their timeout.
The line now follows the last such request. The test had passed at 40 payments a second, since its hubs answered at once.

A transaction that was signed just before the rotation of its account key gets `wrong_key`, which uses no id. The gateway signs it again with the staged key. Without that, a request failed at 1,000 payments a second.

## Tests

`no_request_fails_while_each_key_and_certificate_is_replaced` follows the manual under instant payments in both directions. With 1,000 a second, none of 64,774 requests failed.
Certificates and hubs took effect within 0.9 s, and a credential within 2 s, of which the answers took 1 s. That was a debug build on a busy machine.

An independent test found that a blocked audit log kept the process from exiting, that a credential under a new file name was not watched, and that a hub without permissions saw the funds in `/metrics`.

The model test has key rotations and restarts, but no TLS and no files. Permissions and reloading are therefore tested only with real processes.

## What stays open

- The audit line follows its request, so a crash loses those in progress. Reads are not logged.
- Permissions are by message type and stream, not by account or amount.
- `gateway.toml` needs a restart, and a gateway without `hubs_file` admits every certificate of the authority.
