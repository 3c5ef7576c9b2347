# Review of committee changes

A model that wrote none of [the code](epochs.md) read rules E1 to E5 against it, and followed `docs/epochs.md` and `docs/keys.md` with real processes.
It found no fork and no lost block, one wrong answer, and two ways to stop the network.

## Findings

| Finding | Evidence | Fix |
|---|---|---|
| One Byzantine validator could give the Rust log reader a padding block with its true commit certificate, in place of the next epoch's block at that height. The reader then missed that block's payments. `get_head_height` had the same gap. Receipts, header sync and Python had the check | Reproduced with a mock validator | Both refuse padding |
| A validator whose transport key a change replaces could enter the epoch alone. Its peers refused its new key, and the poller ran only on the node with the new key. With f others withholding their signatures, the network stopped permanently | Reproduced with five processes, of which three were stopped | After 3 s without finality, a member with a disconnected peer asks the others' API for changes, whichever key they present |
| `--set delta_ms=1` was accepted. Four of five validators then finalized nothing, so no change could undo it | Reproduced | The commands refuse to lower Δ or the clock skew by more than half. That catches a typing error, but not a last step that is too small |
| A node that had a removed member as a source answered its requests: a follower with that upstream, or a validator that lacked the previous epoch | By reading | Only answers are accepted from a removed member. The test covers the filter, not a whole node |
| A retired transport key, or that of a removed member, read every later change | By reading | It reads up to the change that retires it |
| A peer's change was applied, with a check of every key, before its certificate was verified | By reading | The certificate comes first |
| The benchmark's nodes lost their link shaping at a change, and its checker took the new epoch's views for a replaced leader | Reproduced for the checker | `[change]` in a workload, and `main-change` |

The author had meanwhile fixed a resumed member whose lost disk was marked as complete.

## A snapshot with an approved change

The states between an approval and its boundary have certificates, although no account records the approved change. A Byzantine source can offer one as a snapshot, and the node that
takes it stops at the boundary. The first fix, to make no block of that interval a checkpoint, removes the certificates. But the record fetcher decides from the headers alone which records need a state certificate,
so its backfill would never finish. Instead, the accounts now record the last approval too, and no directory can replace one until the boundary. A state shows a majority for one digest exactly while a change is approved,
and the download discards it.

## As a user

Five validators, Δ = 50 ms, a debug build on a shared and overloaded host, one run. `pay-file` paid 220,000 rows in 11 files, while one Python client and `log --follow` ran throughout. One member's keys were in
SoftHSM, and its issuer had a second key there. Every row settled once, both balances were exact, and `audit` passed from the first genesis file on a replaced, an added and a retired node.

| Change | The Python client's longest wait |
|---|---|
| Add a suspended member; resume it | 1.4 s; 1.4 s |
| Rotate a voting key; remove a member; double Δ | 0.9 s; 1.0 s; 1.3 s |
| Move two validators to new hosts, twice | 6.2 s each, since the others wait `startup_timeout_ms` for them |

With nine validators, Δ = 100 ms and 3,000 payments a second, a parameter change made payments wait 1.15 s at most.

## Open

- The target of 1 s is missed in these runs, and always when a validator moves.
- A member's command line that has not connected since epoch 0 reports only a refused connection once all first validators are gone. It needs the output of `change export`.
- Power loss while the next epoch starts was only read, not tested. "Address already in use" did not recur, and every listener belongs to a thread that the restart joins.
