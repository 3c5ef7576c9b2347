# Epochs

## Problem

The committee, its keys and Δ were part of the chain id. A leaked key stayed faulty for ever, no bank could join, and Δ could not follow the network.
About 70 adaptive rules already ran on the main path, so the aim was the design with the least new mechanism, and none at all for a network that never changes.

## Options

Only the chosen ones were built. The others were rejected on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the old committee stops | A marker in the header, as a third value of `child_setting`, so old headers keep their hashes | At the block that executes the last approval: execution lags finality, so later blocks already have commit certificates. After a fixed number of blocks: voters would have to wait for execution in every block |
| A boundary that is certified but not committed | Empty padding blocks, which are dropped | "Nothing extends a boundary" deadlocks: the next leader must extend its lock. Proposing it again changes its hash |
| The proof of a change | The result certificate of the boundary block, signed only by validators that hold the whole log | Its commit certificate: a Byzantine validator could publish that before the last results are certified, and the old committee would leave without signing them. A signature round of its own does the same with more messages |
| Approvals | Transactions signed offline, counted like those of the directory | Signatures inside one transaction: the executor would verify up to n of them for 5 KB from any member |
| The approved change in the state | Not in any account; no snapshot until the next epoch | A new field changes the leaves of old networks, or needs a new account status |
| Member ids | A slot for ever; quorums and leaders count the active ones | Compacting indexes renumbers lanes, roles and payment ids. The price is a limit of 256 members over a network's life |
| Batch signatures | Epoch 0, with the key of the epoch that orders that lane height | Bound to the epoch: a peer that is 100 ms behind sends its tip, and is banned for 10 s as a forger |
| Switching | Restart all threads in the process, on the path of crash recovery | Replacing the machines under open connections saves the reconnections and the replay, but adds a second start-up path to 35 thread roles |
| Start-up of the new epoch | C7 unchanged | Skipping its wait: two correct validators that have entered but not yet connected could each form a quorum with the Byzantine ones, and an old disk could enter the epoch twice |
| How a client learns | A response header on the first call of a connection, since every connection ends with its epoch | Asking after a failed verification: every caller would need a retry, and the node would be demoted first |

## Figures

One parameter change during `vatrena-bench run`, submitted by hand with the seed's member keys. Debug build, five validators on one shared host, Δ = 50 ms,
10,000 accounts, 200 clients, 24 s, one run each. The change came at height 385, so every node replayed its whole log.

| Payments a second | Longest commit | Longest settlement | Commit p99 per second, before and after | Unresolved |
|---|---|---|---|---|
| 10,000 | 873 ms | 899 ms | 49 to 58 ms; 50 to 94 ms | 0 of 240,186 |
| 30,000 | 921 ms | 953 ms | 47 to 55 ms; 48 to 63 ms | 0 of 720,617 |

The history checker's only finding is the three approvals, which none of its clients sent.

## What went wrong

- Stopping took 350 ms on an idle node. The verification threads got one lock in turn, and each then waited 100 ms for a batch.
- A validator that had started by state transfer restarted in a loop. The live result store counted heights from the snapshot, and the check at start-up from height 1.
- One run in six of the upgrade test hung. The validator whose transport key was replaced had not formed the handover certificate when its peers restarted, and they no longer accepted its key.
  Keeping the old key as a peer fails because only the higher index dials, and a second dial looks like a stolen key. Serving changes to anyone breaks P10. So the old key authorizes `GetChanges` alone.
- The rank of "the genesis block" was recognized by height 0. It is now view 0, which is an election in every epoch.
- The simulator found one stall in 10,000 runs with a change (seed 2373). A full queue dropped a boundary block that only its padding certified, and header sync fetches nothing without a certificate above it. The control plane now retries that block, and 30,000 seeds pass.

## Open

- The pause was not measured at 150,000 payments a second, or on a ledger with many accounts. At Δ = 100 ms it will be over 1 s.
- The simulator ends at the handover certificate, and the model checker has no boundary.
- The pause grows with the replay since the last snapshot. Keeping the executed state across the restart would remove that.
- A validator that is down costs `startup_timeout_ms` at every change. Keeping the control connections open across the boundary would let C7 end early.
