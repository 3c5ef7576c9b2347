# Figures before the byte budget and the lottery

The manual's figures for earlier designs. Each names its commit; [docs/performance.md](../docs/performance.md) has the current ones.

## 64 hosts

Each validator had a virtual machine with 8 AMD EPYC vCPUs, 32 GiB and ext4; 12 more ran the clients. These hosts are noisy:

- A user-space tunnel joins them. A control message takes 11-13 ms at p50 and 41-77 ms at p99, of which the workload adds 1-5.
- The hypervisor withholds 4% of a host's CPU time at the median, and 25-55% on a few hosts in each run. Except at
  `e0c2abd`, the runs used the 76 of 88 hosts that lost the least.

The clients of one load process verify each certificate once between them. Δ is 50 ms.

```sh
vatrena-bench generate workloads/main.toml --hosts hosts.txt --dir run --name "$NAME"        # on every host
vatrena-bench host --dir run --name "$NAME" --start-at "$START" --result "$NAME.json.gz"     # on every host
vatrena-bench merge *.json.gz --report report.json
```

### The main workload

150,000 payments a second from 30,000 connections for 60 s, with four members on bulk links of 1-3 s.

| Commit | Commit p50 | Commit p99 | Settle p99 | View changes | Control messages over Δ | Worst control delay |
|---|---|---|---|---|---|---|
| Target | | 200 | 400 | 0 | 0.01% | |
| `53595b6` | 229 | 349 | 463 | 0 | 0.5% | 602 |
| `64e27a1` | 245 | **470** | **604** | 0 | 0.9% | 599 |
| `c1d7dbc` † | 215 | 325 | 497 | 0 | 1.1% | 3,174 |
| `e0c2abd` ‡ | 237 | 377 | 441 | 2, in the first second | 1.8% | 3,429 |

† Three validators' disks and measurements were not collected.
‡ When the run ended, 35 s after the load instead of the default 180, one validator was behind, which the checker reports under P5. It
had the whole log after a restart.

At p50, a payment waits 29 ms for its batch to be sealed, 78-90 for dissemination, and 96-120 for ordering. Ordering is ten
control messages in sequence, so these hosts' delay per message is the largest cost. CPU is not the limit: a validator used 2.5
cores on average and 3.0 at most, and at most 1.7 GiB.

| Threads | `verify` | `bulk` | `control` | `api` | `executor` | `batch-writer` | `state-hasher` |
|---|---|---|---|---|---|---|---|
| Cores per validator | 1.09 | 0.27 | 0.23 | 0.22 | 0.20 | 0.15 | 0.11 |

Under this load a lookup takes 15 ms at p50 and 79 at p99, and a proven balance 179 and 756. A client that reads and verifies the whole log does not keep up: it
is 14-19 s behind at p50, and the cause is not known.

### Load, block size and skew

Runs of 15 s at `c1d7dbc`, with three validators' disks not collected; `hot-member` at `53595b6`. The time for catching up
was cut to a few seconds, and in the rows marked * some validators were still behind then.

| Workload | Commit p50 | Commit p99 | Target for p99 |
|---|---|---|---|
| `main` at 50,000/s | 190 | 241 | |
| `main` on the [baseline](baseline.md), `a861c58` * | 263 | 661 | |
| `main` with 100,000 connections | 230 | 431 | |
| `main` at 225,000/s * | 687 | 1,703 | |
| `main` at 300,000/s, of which 234,000/s were carried * | 3,086 | 9,839 | 1,000 |
| `large-blocks`, 1 MB every 300 ms | 288 | 450 | 550 |
| `large-blocks`, 8 MB | 307 | 474 | 550 |
| `large-blocks`, 32 MB * | 465 | 1,144 | 550 |
| `hot-member`, two runs * | 233, 217 | 570, 417 | 250 |

From proposal to commit certificate takes 34, 40 and 70 ms at p50 for blocks of 1, 8 and 32 MB. The messages are the same size;
the larger blocks come with 8 and 32 times the load. In `hot-member`, no validator sent more than 2.0 times the ledger's bytes.

### Faults

At 150,000 payments a second.

| Workload | Commit | Result | Target |
|---|---|---|---|
| `main-crash` | `64e27a1` | p99 4,342. Longest wait 1,688 across the leader's failure and 3,452 across that of 31. Honest leaders were replaced 7 times | 300; 1,000; 3,000 |
| `main-crash` with Δ = 100 ms | `64e27a1` | p99 794. Longest waits 1,388 and 1,322. No honest leader was replaced | |
| `main-byzantine` | `4c9f704` * | p99 682, longest wait 2,846 | 400 |
| `main-byzantine` | `64e27a1` | p99 7,909, longest wait 9,290 | 400 |
| `catch-up`, 16 validators, one cut off for 600 s | `adf8871` | Votes after 0.12 s and has the log after 116 s, in 1.8 GiB. The others' p99 rises by 8% | 2 s; 180 s; 4 GiB; 20% |
| Power cut of all 64, with unsynced writes dropped | `c1d7dbc` | Every receipt holds; longest wait 12.4 s | |

With 31 faulty, every certificate needs all 33 others, so the most starved host sets the pace, and a late message is a 32nd
fault. These hosts do not meet Δ = 50 ms; choose Δ with `vatrena probe` ([launch.md](../docs/launch.md)).

## One machine

32 vCPUs of an AMD EPYC (Zen 5, with AVX-512 IFMA), data on tmpfs. `local` and `local-recovery` are at `1acb3b3`, the 1,000/s runs at
`e0c2abd`, and the others at `c1d7dbc`.

```sh
cargo build --release
target/release/vatrena-bench run workloads/local.toml --dir /dev/shm/run --report report.json
```

| Workload | Commit p99 | Target | Notes |
|---|---|---|---|
| `local` | 148, 147, 145 | 200 | Settle p99 168, 182, 164. The baseline takes 150, 173, 161 |
| `local-crash` | About 200 with 7 down | 300 | Longest wait 460 |
| `local-byzantine` | 172 | | Longest wait 577 |
| `local-recovery` | 161 | | Longest wait 636 |
| `slow-leader` | | | Replaced after about 2 s; longest wait 815 |
| `slow-bulk` | 9,900 | | No view change |
| `local-64` | 772, 1,114 | 250 | The baseline takes 2,116 |
| `local-64-crash` at 1,000/s | About 223 with 31 down | | Longest wait 710 |
| `local-64-byzantine` at 1,000/s | 473 | | Longest wait 1,076. At 5,000/s the machine saturates, and it is 10,400 |
| `local-128` | 2,691 | | |
| `unshaped-16` | 1,850, 3,768 | 85 | The second run carried 91,000 of 100,000/s. At 60,000/s, p99 is 107 |
| `unshaped-64` | 1,075, 2,196 | 400 | |

The missed targets are limited by CPU. Every validator verifies every payment, and with 64 validators the certificates and
packets cost each about 0.3 core whatever the load. Longer intervals lower that cost: `local-64` takes 305 with 50 ms blocks, 45 ms batches,
an 8 ms verification pool and 20 ms acknowledgements. Without IFMA a signature costs several times as much
([journal](signature-pooling.md)). At twice its saturation rate, a Zen 3 machine carried 94% of its peak.

For comparison, Mysticeti was measured on 28 cores of another machine at p99 174 under the load of `unshaped-16`, and 2,800 under that of
`unshaped-64`. It checks no client signature, does not sync before it commits, executes nothing and answers no client.


## Execution, restart and audit, before 0.4.0

1,000,000 accounts, Zipf 1.0 payers and payees, 512-byte payments on average. [performance.md](../docs/performance.md#the-main-workload) has the
CPU use under load.

One node with a stored log of 5.4 million transactions on tmpfs, on a 32-core AMD EPYC machine that other jobs
oversubscribed several times. Three runs each:

| Task | Time |
|---|---|
| Loading `accounts.csv` and hashing the state, until the node's ports answer | 1.5 to 2.2 s |
| The same from a snapshot | 1.2 to 1.6 s |
| Replaying the log above that snapshot | 2.9 to 3.9 s |
| Replaying the whole log | 6.5 to 9.1 s: 600,000 to 830,000 transactions a second, at most 820 MiB for the whole node |
| `vatrena audit --threads 8` | 11.5 to 14.5 s, 37 s of CPU time |

The node votes while it loads and replays.

With two ids on each of 5.6 million payments of 256 bytes, on the same machine at a load average of 20 to 40. The old ids are
[synthetic](../docs/benchmark.md#an-old-ledger), and their file is on tmpfs. Five runs each, alternating:

| Task | Result |
|---|---|
| Executing the log on an empty index | 502,000 to 805,000 payments a second |
| The same with two billion stored ids, while their filters load | 318,000 to 737,000, in at most 5.7 GiB for the whole node |
| Replaying it on the node's own index and results, with those ids | 738,000 to 797,000 |
| A restart from a snapshot with those ids, until the log is executed | 4.0 to 5.7 s |

With 400 million ids on a virtual disk that serves about 55,000 random reads a second, and evicted from the page cache four times a second
(one run each of `cargo run --release -p vatrena-bench --example id_index -- DIRECTORY 400 NEW_MILLIONS FILTER_MIB`):

| Filter memory per id | Reads per new id | New ids a second |
|---|---|---|
| 2.5 bytes | 0.001 | 3,300,000 |
| 1 byte | 0.026 | 930,000 |
| 0.5 bytes | 0.16 | 260,000 |
| None | 1.03 | 51,000 |

## Followers, before 0.4.0

`cargo test -p vatrena --test followers -- --ignored --nocapture` runs 4 validators and 200 followers on one machine. Each
validator feeds one follower, and each follower up to eight more. Each row is 250 payments of 8 KB, 2.06 MB in all, from one
run on a shared 32-core AMD EPYC virtual machine:

| Followers | Bulk bytes sent by the four validators |
|---|---|
| 0 | 6,157,728 |
| 4 | 14,520,214 |
| 200 | 14,501,617 |

The 196 followers that joined last caught up with 4 MB of log in 0.9 s. Followers have not been measured at the full rate.
