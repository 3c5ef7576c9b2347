# A proven, current balance in 100 ms

## The problem

A balance took 309 ms at p50 on 64 hosts, and over a second when payments paused. It waited in turn for its group's previous head proof, for its node's next round (up to 96 ms with 64 validators),
for the signers' Δ of 100 ms, and for a checkpoint at or above the proven height. That height was the lock Δ after the call, so the checkpoint had not even been proposed when the call began.

## Options for the proof

An [earlier entry](bugs/bug-read-misses-newest-block.md) shows that q signatures need the wait of Δ: they may share no correct signer with a commit certificate. That argument does not cover more signatures.

| Option | Result |
|---|---|
| Only overlap the rounds | Kept, but Δ and the checkpoint remain: see the last row below |
| **All voters sign their lock at once** | Chosen. They include the correct signer of every commit certificate, which has held its lock since before its vote. The proof with Δ runs beside it, so a failure of the faster one costs no time |
| Three quarters sign their highest vote at once | Would tolerate a quarter down, like the fast votes. Not built: its proof depends on every voting rule and view change, and the chosen one on a single invariant |
| Put the nonce into the next block | Needs no signature, but changes the header and depends on the leader |
| q validators assert the balance | Needs no checkpoint, but costs 64 signatures per read |

A validator gives no immediate bound during its start-up, or while its highest certified block may end the epoch, for the same reasons as with the wait.
A model that wrote none of the code reviewed the argument, including boundaries and restarts.

## Each change's gain

Eight validators, 20,000 payments a second, 100 balances a second, the links of `main` and Δ = 100 ms. One run each, at a load average of 25 to 53. Times are in ms, without the first 5 s.

| Version | p50 | p99 | `state-hasher` cores | `freshness` cores |
|---|---|---|---|---|
| Before | 251 | 1,175 | 0.022 | 0.003 |
| Overlapping rounds, and immediate bounds | 94 | 172 | 0.021 | 0.013 |
| **And checkpoints every 100 ms instead of 150** | 63 | 117 | 0.026 | 0.014 |
| Every 50 ms | 36 | 69 | 0.032 | 0.013 |
| Overlapping rounds alone, as with one validator down, and 150 ms | 184 | 267 | 0.019 | 0.021 |

The first row's p99 is the pause at the end of the run. The leader now proposes one empty block 100 ms after the last batches, unless further ones wait; [The last section](#figures) has the figures of all changes together.
In the runs that alternated with those, the earlier version had a p50 of 259 to 267 ms and a p99 of 392 to 1,229 ms under load, and a p99 of 1,213 to 1,236 ms with pauses.

The window of 50 ms costs half as much hashing again, also in every replay, where hashing is a limit. 100 ms leaves about 50 ms for the longer execution of real hosts. It is a rule of protocol version 2, since a replay waits for a state certificate at each checkpoint.
The alternatives differ only in `WINDOW_MS` of `crates/ledger/src/checkpoint.rs`.

## Open

While one validator is down or lies, every balance waits Δ again. The proof of three quarters would remove that.

## Figures

These are three runs each on an idle 32-core AMD EPYC virtual machine, with four validators and Δ = 100 ms, without the first 5 s.

| A current balance | p50, ms | p99, ms |
|---|---|---|
| Beside 40,000 payments a second, on the links of `main`: the [feeds' runs](feed-streams.md#figures) | 73, 73, 74 | 129, 134, 130 |
| While 1 s of payments alternates with 1.5 s without any, on loopback | 10, 11, 11 | 104, 104, 105 |
