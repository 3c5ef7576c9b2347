# Keys: tokens, a second key, and the transport key

## Keys in a token

Every key was a file with its seed, and eight modules of the command line passed that seed around.

| Question | Options | Choice |
|---|---|---|
| Where is a token named? | An option of each command; a table in `client.toml`; the key file | The key file. Every command, and the rename that makes a key rotation crash-safe, then work unchanged |
| In which syntax? | An RFC 7512 URI; TOML | TOML, which needs no further parser. The URI's `pin-value` would also invite a PIN into command lines |
| How is the key found? | By label; by `CKA_ID` | By a random id, with the public key in the file. Labels repeat after a rotation, and `key show` needs no login |
| What of the nonce? | `sign_with_details` derives it from the seed | A token key signs only through `sign_with_nonce`, which the command line already used with a random one |

`pay-file` loads one key per payer, and would have tried a wrong PIN for each until the token locked. So a process keeps the result of its first login, a failure too.
Only SoftHSM 2.6.1 was tested. The voting key stays a file: its election tickets are VRF proofs, which PKCS#11 has no mechanism for.

## Two keys for an issuer

| Option | Verdict |
|---|---|
| A threshold signature, with no change to the ledger | A token cannot take part in it |
| Two transactions, with the pending one in the state | Needs expiry and a bound for pending entries |
| A second signature in the transaction format | Changes every parser and the batch verification of the main job |
| **An approval in the remittance, verified by execution** | Chosen. A payment pays one comparison of the signer's role |

Requiring it for `Issue` alone would be no protection: a credit limit creates money too, and the first key could replace either key. So it covers every operation of the issuer.
The approval has its own expiry, since each attempt signs a new one. It is text, so statements show it without special code.

The first version verified any number of approvals on the executor, at tens of microseconds each. By that arithmetic a Byzantine issuer could have stalled settlement with
valid ones, well within its lane's rate. A block now verifies 16 per issuer. A thief of the first key can use those up, until the members replace the key.

A missing approval consumes the sequence, which gives an immediate receipt. The price: a thief of the first key can use up a sequence that he knows, and so void its approval.
Refusing in `authorize_transaction` would avoid that, but admission calls it under the ledger's lock before any signature is verified.

## The transport key

| Option | Verdict |
|---|---|
| The voting key endorses a transport key in the handshake | Existing networks would get it at once, but every released client pins the raw key, and a stolen transport key could not be withdrawn |
| In the genesis file, outside the chain id like the addresses | Members compare only the chain id, so whoever edits the file could intercept connections |
| **In the chain id, and optional** | Chosen. A validator without one behaves as before |

## The default of `id_retention_days`

Only a retention bounds the index's disk. Making it the default of `genesis assemble` was proposed and withdrawn: every documented `pay --reference` and `pay-file --batch-id`
would need a date, and a row whose date is edited beyond the window would be paid again. Defaulting the date to today pays a late rerun twice. Paying twice is worse than a disk that
grows visibly, so ids are kept by default, and the launch states the cost.

## A module that keeps failing

A client reopened a lost session, but a module can also keep a lost connection or an old list of slots until `C_Finalize`. SoftHSM shows the second: it does not list a token that was created after its initialization.
Both clients now finalize the module and try once more if a new session fails too. A refused PIN or a missing key causes no reset. `C_Finalize` must run alone, and ends the sessions of every token of that module, so
the Rust client waits at most a second for the other calls, and closes those sessions first. A generation number on each session would avoid that wait, but a call in progress during `C_Finalize` is undefined behavior. No hardware module was tested.
