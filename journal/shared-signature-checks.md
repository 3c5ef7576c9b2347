# Sharing the checks of signatures

Release 0.8.0 [removed the deferral](#the-deferral-was-removed), which is rules A1 and A2. The other sections describe 0.7.0. Rules V1 to V4, A3 and the proof still apply.

## Problem

Every node verified every payment's signature: 1.04 of a validator's 3.3 cores on 64 hosts, and 2.2 to 2.4 in a backlog.
[A survivor with a steal of 50%](hosts-at-0.7.0.md) was 7 s behind when 31 others crashed, and stopped settlement for 10 s. Most of that work was in blocks that 33 others had verified.

## Rules

A block is **valid** here if the signature of each of its transactions is. That depends on the block's hash alone: the hash covers each transaction's key, id and signature,
the id covers the signed body, and ZIP-215 has no state. Whether that key is the payer's current one is a rule of the ledger, which every node still executes.

- **V1 Know.** A validator's process *knows* a block of its log to be valid once it has itself verified all of its signatures, at its ingress or before execution, or by V3. Nothing on disk adds to that knowledge.
  The log finds batches by position, so the reader checks that they form the hash chains that the block's tips end, and stops the node otherwise.
- **V2 State.** It signs and broadcasts a **validity statement** `{first_height, last_height, last_hash, excluded_heights}`, with its voting key and for its current epoch: it knows every ancestor of
  `last_hash` from `first_height` on, that block included, to be valid, except at the excluded heights. Those are the blocks with a forgery and those still in progress, at most 64; beyond that `first_height` rises.
  It does so after verifying a large block, and twice a second. A later statement repeats the earlier ones, so a lost one costs little, and a node that restarts learns about all the blocks that it has missed.
- **V3 Rely.** A validator may skip the signatures of the block at height h once it has statements of q other voters of its current epoch, each of which is signed for that epoch, includes h, and has the `last_hash`
  that its own log has at `last_height`. That log must have every header from h to there. It discards all statements when it enters an epoch.
- **V4 Otherwise verify.** Nobody states that a block with a forgery is valid, so every correct node verifies it and finds the forgeries itself, as before. No execution is ever undone.

Followers and `audit` verify every signature, as before. Approvals by a second key and the certificates of originals are also still verified by every node.

### Who verifies

These rules affect only time and CPU. Any choice here is safe, because a block is executed only after V3 or V4.

- **A1.** Each block has an order of the voters, which rotates with its height. A validator **defers** a block of at least 2,048 transactions if q + n / 16 *timely* peers precede it in that order.
  A peer is timely if its last statement reaches to within 250 ms of the block's timestamp. With 31 down, nobody defers.
- **A2.** If V3 does not hold 200 ms after the validator began to read a deferred block, and the executor needs it, the validator verifies all deferred blocks. The timely peers that preceded it and have no statement that V3 could use are not timely for 5 s.
- **A3.** A validator verifies a block that it has not deferred even if V3 holds, unless two later blocks are final. So a slow one skips as much as it needs to keep up.

## Proof

Assume H1 and H2 of [epochs.md](../docs/epochs.md#proofs). Only their bound on *Byzantine* validators is used. A validator that is down, late, restarted or on an old disk signs only true statements. No step needs Δ or a clock.

**Lemma A. When a validator that is not Byzantine applies V3 in epoch e, one of the q signers is not Byzantine.** Until epoch e + 1 has finalized a block, H1 allows f < q Byzantine voters of e.
Afterwards H2 allows fewer than q open keys of e, and a key with a Byzantine holder is open.
A holder that is not Byzantine now has never been with that key. The signature covers the chain id and the epoch, so neither a transport key nor a key of another epoch can produce it. ∎

**Lemma B. Every block that such a process knows to be valid is valid.** Otherwise take the first moment at which one comes to know a block B that is not. It has not verified B, so it applied V3.
By Lemma A a signer that is not Byzantine had stated B's height h, with a `last_hash` that is also in this log. Each log is one hash chain from h to there, so the signer's block at h is B.
By V2 it knew B to be valid before it signed, which is before that first moment. That is a contradiction. ∎

So reliance is never circular, although statements may rest on other statements, also across epochs. A recovery or a fork changes nothing: a statement about an abandoned chain stays true, and matches no hash of another.

**Theorem. A node that is not Byzantine executes each block exactly as if it had verified every signature.** It skips only blocks that it knows to be valid, or that `verified-blocks` lists.
That file now lists the blocks that an earlier process of this node had known to be valid, up to a hash of its log. By Lemma B neither has an invalid signature. ∎

So every outcome, receipt, state and stored log is unchanged, and with them P1 to P3, P6 and P7. The lane of a forgery is still banned by every correct validator (V4).

- **P5.** A node still verifies the hashes and certificates of all that it fetches. It *can* verify all of the log, with `audit`. It takes the validity of signatures from q signed statements, as a state transfer does the accounts.
- **P9.** No wait depends on a peer. A deferred block is verified at the latest when the executor needs it and 200 ms have passed since it was read. Waits overlap, since the reader is up to 32 chunks ahead and each deadline counts from the reading.
  So the bound on settlement grows by 200 ms and the time to verify the deferred chunks. Commits never wait for execution, so P4 and P11 are unaffected.
- **P12.** A statement has at most 700 bytes, and at most 100 are sent a second. They use the channel of the result signatures, which gives way to consensus.
- **Memory and CPU.** A node keeps 4 statements per voter. It verifies their signatures only when q of them claim a block that it needs, and ignores the sender of a bad one for the rest of the epoch.
- **Release 0.6.0** drops the message as one of an unknown format, sends none, and verifies everything. So no version is needed.

## Outside the fault model

| | Before | Now |
|---|---|---|
| Any number down, late or forked, and fewer than q Byzantine | No correct node pays a forgery | The same |
| A quorum is Byzantine | It can forge any receipt. No correct node pays a forgery | It can also make a correct validator that defers or lags pay a forgery. `verified-blocks` then lists that block, so a replay repeats that |
| Who notices a certified forgery | Every correct node stops, and `audit` fails | Every follower stops, and so does every correct validator that verified the block: by A3 those that were current and did not defer it. `audit` fails |

**Why q, and not f + 1.** The proof also holds for f + 1, which for an even n is q - 1. The slowest of exactly 33 survivors could then go on skipping. But 32 Byzantine validators of 64, or 2 of 4, could get a correct one's signature on a forgery, and so a certificate.
With q that takes as many as before. The survivor's backlog from before the crash is covered either way, since it keeps the last statements of those that crashed.

A model that had not written the proof checked it, and found no counterexample. It found two faults in the code: a statement with a future height escaped the penalty of A2, and the reader did not compare the batches with the block.

Verifying the skipped signatures later, on idle cores, was rejected. The receipt has been issued by then, so it adds only detection, which A3, the followers and `audit` already give. It would return all of the saved CPU time.

## Measured

One build of 2d4f38f5, with the mechanism switched off and on alternately. The machine had AVX-512 IFMA, and other jobs kept it at a load average of 70 to 350, so the latencies are noisy and many deferrals timed out.

| Run | Figure | Off | On |
|---|---|---|---|
| One of 3 validators executes 1.8 million stored payments on 8 cores | Payments a second | 690,000; 713,000; 962,000 | 847,000; 1,115,000; 1,225,000 |
| | `verify`, µs per payment | 3.71; 3.60; 3.32 | 0.04; 0.03; 0.44 |
| 7 validators, 30,000 payments a second, 3,000 per block | `verify`, cores | 0.109; 0.103; 0.110 | 0.101; 0.083; 0.086 |
| | Median settlement minus median commit, ms | 93; 69; 87 | 132; 83; 90 |
| The same, with 60 ms more on the control links of 3 | `verify`, cores | 0.097; 0.109; 0.109 | 0.090; 0.064; 0.071 |
| | Median settlement minus median commit, ms | 79; 104; 63 | 176; 143; 153 |
| `local-slow-crash`, 18 s | Settlement p99, ms | 1,942; 1,801 | 1,170; 8,356 |

The first row is the gain of skipping alone, and the second that of deferring. At best, deferring leaves 4 of 7 blocks to a validator, or 37 of 64. It costs 0.002 cores in `certifier`.

`local-slow-crash` shows no gain, and can show little: once exactly a quorum is up, no validator has q others. Its slow run began at a load average of 256, took over a second per commit before any fault, and exceeded the workload's longest wait.

Two lanes with forgeries beside a restart gave no violation. Nor did 52 seeds of the node simulator, over 8 scenarios, with every block counting as large.

Neither is evidence for V4. The node simulator forges no payment, and in two later runs of 7 validators, no node executed a block with any of the 13 forgeries of `vary_body`: each is the rival of a valid batch.
So a model that had not written the code patched 3 of 7 validators to order forged payments, and to state that those blocks are valid. The other four ran df2a5d03 unchanged, and in one of three runs alternated with 0.6.0.
They went through a pause, a kill, a replay from height 1, an old disk, an empty disk and a change. They skipped other blocks, no forgery moved money, and `audit` counted 32, 22 and 20 forgeries without effect.
Few blocks were large enough to be deferred. The tests of that case are `deferred_blocks_are_verified_if_their_statements_never_arrive` and `every_correct_validator_verifies_a_forgery_that_f_others_state_to_be_valid`.

### On 64 hosts

[One run each](speed-of-0.7.0.md) at 150,000 payments a second. The later build, df2a5d03, also has other changes. The last two columns are from one set of hosts. On it, AVX-512 code took about half as long again in other threads too, so its CPU was probably another model. Figures are of the median validator.

| | Before, on other hosts | `main` | `main-crash`, after the crash |
|---|---|---|---|
| Signatures skipped | 0 | 30%; 19% at least, and all of them in three laggards | None can be |
| `verify`, cores | 0.60 | 0.66 | 0.97 |
| From stored to executed, ms | 26 | 73 | 53, in larger blocks |
| From stored to certified, ms | 46 | 117 | 405 |

So deferring saves about 0.3 cores of 2.8 on those hosts, by calculation from the share, and adds up to 70 ms to the median settlement. No run has compared it with itself switched off on the same hosts.

## What remains

- **Late statements delay settlement.** Validators that send theirs just before the timeout add up to 200 ms to it, and get no penalty.
- **With exactly a quorum up, every survivor verifies everything,** except for the blocks from before the crash. In `main-crash` the slowest one executed 230 ms after the median, and every settlement waited for it.
- **Verifying a batch when it arrives** would hide the wait for the statements, since it precedes finality by about 100 ms. It would also take the check off the path of a settlement with 31 down. It needs pools across lanes on the bulk plane, and was not built.
- **A restarted validator states only the blocks that it has not replayed,** so after all have restarted, a node that catches up verifies the older ones.

## The deferral was removed

With the [batch verifier](batch-verifier.md), a signature costs half as much, so taking turns saves half as much. Its costs stayed: a later settlement, up to 200 ms more at the will of Byzantine validators, and a broadcast per large block.

Seven validators at 30,000 payments a second, 3,000 per block, both with the batch verifier, in three alternating runs. The machine was too busy to compare latencies:

| | With the deferral (a051fd4f) | Without |
|---|---|---|
| `verify`, millicores | 18; 27; 15 | 43; 41; 39 |

That is 0.1 cores at 150,000 payments a second. Among 64 validators, a validator had skipped only 30% of the signatures.

A dedicated machine without AVX-512 ran the same at 50,000 payments a second. The later build also has [early checks](wake-ups.md#a-starved-host), whose part was not measured apart:

| | With the deferral (a051fd4f) | Without, and with early checks |
|---|---|---|
| Settlement p50, ms | 195; 193; 195 | **171; 172; 171** |
| Settlement p99, ms | 276; 272; 277 | **248; 249; 251** |
| Commit p50, ms | 135; 136; 136 | 136; 136; 137 |
| `verify`, millicores | **217; 182; 178** | 322; 333; 304 |

At 150,000 payments a second, such hosts pay up to 0.4 cores for that. They had [skipped few signatures](speed-of-0.7.0.md#what-stands-in-the-way) anyway, since they were saturated.

On 64 hosts, one run of `main` each compared 0.7.0 with a build that has the batch verifier and no deferral, among other changes:

| | 0.7.0 | ee05066b |
|---|---|---|
| `verify`, cores | 0.57 | 0.54 |
| From a block's timestamp until it is final; until it is certified, p50 in ms | 26; 95 | 34; 74 |
| Settlement p50 / p99, ms | 225 / 290 | 197 / 259 |

So the cheaper signatures pay for verifying all of them, and a settlement comes 30 ms sooner.

**What stays.** A validator that lags still skips what a quorum has stated, since signatures are still over half of the CPU time of a catch-up with AVX2, and two fifths with IFMA. It never waits for a statement, and sends its own only twice a second.
Deleting the statements too would keep [a Byzantine quorum](#outside-the-fault-model) from misleading a correct validator, but would take that slack from slow hosts.

**Beside 0.7.0.** Its validators sometimes take one of 0.8.0 for timely, and then wait their 200 ms. With three of seven validators upgraded, the settlement p99 was 334 and 333 ms, against 223 in one run without them. Commits were unaffected.
