# Earlier figures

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

## Version 0.3.0, at `f055e7c`

### 64 hosts

Each validator had a virtual machine with 8 AMD EPYC vCPUs, 32 GiB and ext4; 24 more with 4 vCPUs ran the clients. These hosts are noisy:

- A user-space tunnel joins them. A control message takes 15 ms at p50 and 50 ms at p99, of which the workload adds 1-5.
- The hypervisor withholds 3-5% of a host's CPU time on average, and 20-40% on the worst host of a run.

The clients of one load process verify each certificate once between them. The workloads' 60 s were cut to the durations below.

```sh
vatrena-bench generate workloads/main.toml --duration-s 25 --hosts hosts.txt --dir run --name "$NAME"    # on every host
vatrena-bench host --dir run --name "$NAME" --start-at "$START" --leave-down --catch-up-timeout-s 8 --result "$NAME.json.gz"
vatrena-bench merge *.json.gz --report report.json
```

#### The main workload

150,000 payments a second from 30,000 connections, with four members on bulk links of 1-3 s.

| Workload | Duration | Commit p50 | Commit p99 | Settle p99 | Control messages over Δ |
|---|---|---|---|---|---|
| Target | | | 200 | 400 | 0.01% |
| `main`, three runs | 25 s | 188, 202, 195 | **281, 290, 288** | 338, 350, 339 | 0.08-0.11% |
| `main-ids`, on an empty ledger | 20 s | 193 | 273 | 339 | 0.05% |
| `hot-member` | 20 s | 176 | 277 | 336 | 0.10% |

The first second of a run is slower, with a p99 of up to 1,081. In one `main` run, an honest leader was replaced then.

At p50, a payment waits 22 ms for its batch to be sealed, 90 for dissemination, and 73-86 for ordering. The hosts' delay per
message is the largest cost. A validator sent 1.06 times the ledger's bytes on average, used 2.7-2.9 cores, and at most 1.6 GiB.

| Threads | `verify` | `bulk` | `control` | `api` | `executor` | `batch-writer` | `state-hasher` |
|---|---|---|---|---|---|---|---|
| Cores per validator | 1.09 | 0.33 | 0.32 | 0.24 | 0.20 | 0.18 | 0.11 |

Under this load a lookup takes 11 ms at p50 and 48-59 at p99, and a proven balance 151-172 and 546-605. A client that reads and verifies the
whole log does not keep up: it was 12 s behind after 25 s.

#### Load

`main` with `--rate`, for 12 s:

| Payments a second | Commit p50 | Commit p99 | Settle p99 | Control messages over Δ |
|---|---|---|---|---|
| 15,000 | 138 | 177 | 209 | 0 |
| 225,000 | 262 | 455 | 632 | 1.0% |

At 300,000 a second, and in `peak` at 500,000, some hosts had not finished about 30 s after the load ended, so those runs have no report.

#### Faults

At 150,000 payments a second. Every run carried the whole load and agreed on one log. **Every one also exceeded its workload's
`max_wait_ms`**, which the checker reports under P9.

| Workload | Duration | Commit p50 | Commit p99 | Settle p99 | Longest wait | Control messages over Δ |
|---|---|---|---|---|---|---|
| `main-byzantine`, three runs | 38 s | 243, 273, 254 | **835, 642, 751** | 1,110, 1,016, 1,065 | 2,137, 2,694, 2,097 | 0.45-0.68% |
| Target | | | 500 | 800 | 1,500 | 0.4% |
| `main-crash`, three runs | 42 s | 204, 219, 215 | **918, 857, 901** | 1,030, 971, 1,524 | 1,580, 1,621, 2,016 | 0.05-0.07% |
| Target, while 31 are down | | | 400 | | 1,000 | |
| `main-leaders` | 52 s | 271 | **1,250** | 1,630 | 2,639 | 0.58% |
| Target | | | 1,000 in every second | | 1,500 | |

- `main-byzantine`: the tail comes from the start of the attacks and from the leader's equivocation. In most other seconds, p99 is 330-520. An honest
  validator sent 1.54 times the ledger's bytes.
- `main-crash`: p99 is about 1,100 in the 3 s after 31 are down, and then 430-860. Every certificate needs all 33 others, so the most starved host sets the pace.
- `main-leaders`: p99 exceeded 1 s in 14 of 52 seconds. [protocol.md](../docs/protocol.md) has the bounds on a Byzantine leader.
- Every replaced leader was Byzantine or crashed. Counting each late message against a validator, however, up to 51 were faulty: these hosts do not
  meet Δ = 100 ms under attack. Choose Δ with `vatrena probe` ([launch.md](../docs/launch.md)).

### One machine

16 validators on 32 vCPUs of an AMD EPYC (Zen 5, with AVX-512 IFMA), data on tmpfs, in a real-time scheduling class. One run of 16 s each.

```sh
cargo build --release
chrt --rr 1 target/release/vatrena-bench run workloads/local.toml --duration-s 16 --dir /dev/shm/run --report report.json
```

`local` has a commit p50 of 99 and p99 of 123 at 30,000 payments a second. The `tight-links` workloads offer 20,000 a second on links of 2.2 times the ledger's
rate, and 7 validators turn faulty after 3 s. The target for them is 1.5 times the p99 under crashes, a settle p99 of 800, and a longest wait of 1,500.

| Faulty validators | Commit p50 | Commit p99 | Settle p99 | Longest wait | Meets the target |
|---|---|---|---|---|---|
| None | 103 | 146 | 166 | 216 | |
| Crashed | 216 | 261 | 279 | 828 | |
| The mix of `tight-links-byzantine` | 107 | 154 | 310 | 1,017 | Yes |
| `censor` | 112 | 157 | 181 | 591 | Yes |
| `equivocate` | 110 | 162 | 320 | 412 | Yes |
| `flood` | 103 | 147 | 248 | 574 | Yes |
| `false_ack` | 200 | 383 | 1,494 | 2,001 | No |
| `withhold_body` | 117 | 536 | 808 | 1,696 | No; p99 is under 260 from 4 s after its start |
| `silent` | 224 | 877 | 892 | 1,922 | No; p99 is under 290 from 5 s after its start |
| `free_ride` | 802 | 1,862 | 1,878 | 2,565 | No; the backlog of its start takes over 10 s to drain |

## At `80533c0`

Before the last fixes of the reviews, on the hosts of the current figures. Commit p50 and p99 in ms: `main` 186, 269; `main-byzantine` 274, 644 and 291, 753; `main-crash` 197, 894 and 204, 1,031.
Seven more runs have no report. Five had one defective host, which was then exchanged; in the one of those with 31 down, the load did not finish. In the other two, some hosts wrote no result
within the script's timeout. Five runs at `30c8bbe` lost a load host with its results, and four of them were repeated. In each repetition some hosts missed the
timeout: validators in `main-leaders`, `main-change` and `main-feeds`, and all load hosts in `main-reads`, whose start may have come too early. The causes were not isolated.

## Two billion ids on a busy machine

Three alternating runs on 32 cores at a load average of 150 to 200, with the index on tmpfs.

| Stored ids | Payments a second | Executor's CPU per payment | Peak memory | Restart after SIGKILL | Its executor CPU |
|---|---|---|---|---|---|
| 0 | 277,000 to 323,000 | 1.4 to 1.5 µs | 0.9 GiB | 8.9 to 15.3 s | 3.1 to 3.4 s |
| 2 billion | 245,000 to 288,000 | 1.4 to 1.6 µs | 5.6 GiB | 11.5 to 17.9 s | 3.2 to 3.8 s |

## `local` during the fixes of 0.5.0

Alternating runs on 32 cores, in milliseconds. The host withheld CPU time in the first pair.

| Commit | Commit p50 | Commit p99 | Settle p99 | CPU seconds |
|---|---|---|---|---|
| `78ec812` (0.4.0) | 313, 135, 125 | 925, 213, 195 | 1,170, 272, 240 | 642, 625, 628 |
| `60e8cc4` | 160, 134, 135 | 259, 205, 217 | 332, 249, 264 | 624, 630, 641 |

Three pairs with `561b636` were inconclusive, since the host withheld 260 to 600 CPU seconds per run: the commit p99 was 28.9, 8.5 and 4.9 s at 0.4.0, against 10.4, 19.4 and 10.0 s.

## The figures in the manual of 0.5.0

They are from `30c8bbe` unless stated, with Δ = 100 ms. Times are in milliseconds, and percentiles leave out the first 5 s.

### 64 hosts

Each validator had a virtual machine with 8 AMD EPYC vCPUs, 32 GiB and ext4. 28 more with 4 vCPUs ran the clients, and four each read the whole log. These hosts are noisy:

- A user-space tunnel joins them. A control message takes 16 ms at p50 and 57 ms at p99, of which the workload adds 1-5.
- The hypervisor withholds 3-5% of a host's CPU time on average, and 16-47% on the worst host of a run.

The clients of one load process verify each certificate once between them. The workloads' 60 s were cut to the durations below.

```sh
vatrena-bench generate workloads/main.toml --duration-s 20 --hosts hosts.txt --dir run --name "$NAME"    # on every host
vatrena-bench host --dir run --name "$NAME" --start-at "$START" --embedded-nodes --leave-down --catch-up-timeout-s 6 --result "$NAME.json.gz"
vatrena-bench merge *.json.gz --report report.json
```

#### The main workload

150,000 payments a second from 30,000 connections, with four members on bulk links of 1-3 s.

| Workload | Duration | Commit p50 | Commit p99 | Settle p99 | Control messages over Δ |
|---|---|---|---|---|---|
| Target | | | 200 | 400 | 0.01% |
| `main`, three runs | 20 s | 193, 189, 194 | **285, 287, 281** | 342, 353, 343 | 0.11-0.17% |
| `main` at 15,000 a second | 12 s | 139 | 180 | 216 | 0.004% |

The first second of a run is slower, with a p99 of up to 573. No leader was replaced.

At p50, a payment waits 22 ms for its batch to be sealed, 95 for dissemination, and 69 for ordering. The hosts' delay per
message is the largest cost: with a hop of h, the floor is [about 130 + 5h at p99](packets-and-wake-ups.md). A validator sent the ledger's bytes once on average, and used 2.8 cores and at most 1.4 GiB.

| Threads | `verify` | `bulk` | `api` | `control` | `executor` | `batch-writer` | `state-hasher` |
|---|---|---|---|---|---|---|---|
| Cores per validator | 1.13 | 0.33 | 0.25 | 0.25 | 0.24 | 0.18 | 0.15 |

A client that reads and verifies the whole log was 289-422 behind at p99. These hosts carry about 150 MB/s, which 300,000 payments a second exceed.

`main-reads` adds 100,000 reads a second. In one run of 12 s, on a build shortly before `6eb30c0`, all were answered: lookups at a p99 of 89 (target 50), and proven balances
at 194 (target 300). The commit p99 was 287, against 264 for `main` on that build.

#### Faults

At 150,000 payments a second. Every run carried the whole load and agreed on one log. **All but one exceeded their workload's
`max_wait_ms`**, which the checker reports under P9.

| Workload | Duration | Commit p50 | Commit p99 | Settle p99 | Longest wait | Control messages over Δ |
|---|---|---|---|---|---|---|
| `main-byzantine`, three runs | 36 s | 268, 276, 277 | **627, 728, 1,863** | 1,162, 1,283, 2,462 | 2,480, 2,616, 5,109 | 0.79-1.27% |
| Target | | | 500 | 800 | 1,500 | 0.4% |
| `main-crash`, three runs | 42 s | 202, 205, 201 | **706, 755, 8,208** | 899, 913, 8,397 | 1,554, 1,460, 22,495 | 0.07-0.11% |
| Target, while 31 are down | | | 400 | | 1,000 | |

- `main-byzantine`: the tail comes from the start of the attacks and from Byzantine leaders; the third run drew three of them in a row. In most other seconds, p99 is 370-600. An honest
  validator sent 1.5 times the ledger's bytes, which brings these hosts close to their limit.
- `main-crash`: p99 is about 1,000 in the 2 s after 31 are down, and then 490-810. Every certificate needs all 33 others, so the most starved host
  [sets the pace](bare-quorum.md). In the third run, the generator of one load host fell 7 s behind before the crash, and it had all of the slowest 1%.
- Every replaced leader was Byzantine or crashed. Counting each late message against a validator, however, up to 56 were faulty: these hosts do not
  meet Δ = 100 ms under attack. Choose Δ with `vatrena probe` ([launch.md](../docs/launch.md)).

#### Runs without a full report

In these, one to four validator hosts delivered no result in time. The figures are from the histograms of all client hosts, one run each, and **no history was checked**.

| Workload | Duration | Result | Target |
|---|---|---|---|
| `main-leaders` | 52 s | Commit p99 1,308; over 1,000 in 16 of the seconds; longest wait 3,088 | 1,000 in every second; 1,500 |
| `main-change` | 38 s | The change made payments wait for up to 8,237 | 1,000 |
| `main-feeds` | 15 s | Commit p99 310. A member's feed was 6,828 behind at p99, and an account's 9,224 | 300 |

### 16 hosts for 30 minutes

`endurance` at `bc036d9`, on such hosts, with archiving: 270 million payments, all committed, at a p50 of 233 and a p99 of 591. By minute, p99 was 449-947, without a clear trend. Each host has four
times the clients of `main`, and is saturated. The largest validator's memory grew from 1.5 GiB to 2.2 GiB after 10 minutes and 2.6 GiB after 30, so it is not yet shown to be flat.
The validator on a slow link [never caught up](byte-budget.md#a-slow-validator-that-never-caught-up), which the checker reports under P5.

### One machine

16 validators on 32 vCPUs of an AMD EPYC (Zen 5, with AVX-512 IFMA), data on tmpfs, in a real-time scheduling class.

```sh
cargo build --release
chrt --rr 1 target/release/vatrena-bench run workloads/tight-links-silent.toml --dir /dev/shm/run --report report.json
```

`local-ids` offers 30,000 payments a second, each with two ids. It ran alternately at two commits, on another 32-core AMD EPYC and without `chrt`. No run had a violation.
The host withheld 16 CPU seconds in the second run of `d43a3d7`, and at most 5 in the others.

| Commit | Commit p50 | Commit p99 | Settle p99 | CPU seconds of the validators |
|---|---|---|---|---|
| `047f9a2` (0.5.0) | 246, 179, 185, 166 | 1,211, 376, 330, 283 | 1,808, 439, 399, 346 | 460, 445, 431, 441 |
| `d43a3d7` | 155, 269, 186, 154 | 316, 628, 396, 268 | 377, 749, 478, 324 | 451, 434, 436, 444 |

Its clients are on loopback, so these runs leave out the pacing of the API. In `local-attacks`, the longest wait was 890.
`vatrena balance` takes about 101 on a devnet, since its [head proof](../docs/freshness.md) waits for Δ, against 40 to 62 in 0.5.0. Those are three alternating runs on a busy machine, of a test build against a release build.

The `tight-links` workloads offer 20,000 a second for 25 s, on links of 2.2 times the ledger's rate; 2.3 times what the links carry of it, since they omit the chain id. 7 validators turn faulty after 3 s.
The target for them is 1.5 times the p99 under crashes, a settle p99 of 800, and a longest wait of 1,500.

| Faulty validators | Commit p99 | Settle p99 | Longest wait | Meets the target |
|---|---|---|---|---|
| None, for 16 s | 148 | 168 | 200 | |
| Crashed | 264 | 281 | 761 | |
| The mix of `tight-links-byzantine` | 149 | 338 | 885 | Yes |
| `censor` | 152 | 176 | 576 | Yes |
| `equivocate` | 150 | 273 | 562 | Yes |
| `flood` | 184 | 337 | 654 | Yes |
| `silent`, two runs | 295, 270 | 309, 286 | 1,697, 1,425 | In one run |
| `withhold_body`, two runs | 173, 336 | 411, 640 | 1,452, 1,583 | In one run |
| `false_ack`, two runs | 267, 297 | 1,122, 1,299 | 2,210, 2,326 | No |
| `free_ride`, two runs | 489, 662 | 506, 679 | 1,846, 1,810 | No; p99 is about 290 from 5 s after its start |

A further run with crashes had a p99 of 16,474: the hypervisor withheld 13% of the machine's CPU time, and the generator fell 4 s behind. In `tight-links-overload`, p99 was
303 five seconds after the overload, and normal a second later. [Byzantine owners](../docs/lanes.md) can cost more than any behavior above.

`local-64`, `unshaped-16` and `unshaped-64` saturate one machine's CPU and miss their targets; the [journal](packets-and-wake-ups.md) has
their costs without IFMA. [network.md](../docs/network.md) times control traffic on a full link.

### An old ledger

One validator executes 5.6 million payments with two ids each ([method](../docs/benchmark.md)). Three alternating runs at `bc036d9`, on one of the 8-core hosts, with the index on its disk.
The targets are 300,000 a second and 10 s with two billion ids, which that disk does not hold; the [journal](earlier-figures.md#two-billion-ids-on-a-busy-machine) has that size on a busy machine.

| Stored ids | Payments a second | Peak memory | Restart after SIGKILL |
|---|---|---|---|
| 0 | 527,000; 538,000; 505,000 | 0.9 GiB | 5.3 to 6.0 s |
| 900 million | 525,000; 516,000; 408,000 | 3.1 GiB | 3.6 to 5.9 s |

## 0.6.0 on 64 hosts

These are from `703b64e0` unless stated, with a mean steal of 15 to 21%. [hosts-at-0.6.0.md](hosts-at-0.6.0.md#the-runs-of-the-release) has every run. `main` ran for 20 s, alternately with 0.5.0.

| | 0.6.0 | 0.5.0 | Target |
|---|---|---|---|
| Commit p50 | 247; 179; 225 | 259; 263; 333 | |
| Commit p99 | **557; 281; 521** | 1,544; 451; 2,933 | 200 |
| Settle p99 | 908; 400; 1,013 | 1,905; 585; 3,279 | 400 |
| A proven balance, p50 | 333; 256; 310 | 384; 440; 612 | 120 |
| Cores of the median validator | 3.3; 3.1; 3.2 | 3.5; 3.4; 3.4 | 1.8 |
| Mean steal | 21%; 15%; 19% | 18%; 21%; 21% | |

In `main-crash`, the leader crashed at 10 s, and 31 validators were down from 30 to 45 s. In `main-byzantine`, 30 lied from 5 s on, and the leader from 30 of 38 s.

| Workload | Version | Committed a second | Commit p99 | Highest steal of a correct host | Target p99 |
|---|---|---|---|---|---|
| `main-crash` | 0.6.0 | 128,915 | A third of the payments did not settle | 56% | 500 |
| | An earlier build, on quieter hosts | 149,849 | 1,942 | 36% | |
| `main-crash` at 75,000 a second | 0.6.0 | 74,922; 58,472; 74,860 | 839; 12,321; 1,421 | 56%; 70%; 58% | |
| | 0.5.0 | 70,176; 74,917; 74,847 | 6,193; 965; 1,614 | 52%; 46%; 54% | |
| The same, in the second of the leader's crash | 0.6.0 | | 506; 492; 457 | | 450 |
| | 0.5.0 | | 889; 909; 1,409 | | |
| `main-byzantine` | 0.6.0 | 149,872; 103,970; 121,368 | 995; 27,591; 13,279 | 54%; 55%; 57% | 600 |
| | An earlier build, on quieter hosts | 149,854 | 1,488 | 27% | |

Each of these is one run.

| Workload | Result | Target |
|---|---|---|
| `main-change` | The p99 was 864 in the second of the change, and 508 to 713 in the four around it | At most 250 more |
| `catch-up`, cut off for 60 s, on links of 2,500 Mbit/s | The validator stored the log after 14 s, and had executed it after 31 s. The noise hides the effect on the others | Half of the time of the outage, for ten minutes |
| `main-instant`, 75,000 a second | The final status took 846 at p50 and 9,527 at p99, and 1.6% timed out | p99 800 |
| `main-feeds`, at `c48e4cbc` | A member's feed lagged 344 at p50 and 10,011 at p99 | p99 300 |
| `target`, at `a34d524e` | At 250,000 a second, each second's commit p99 was 565 to 901, and execution fell 8 s behind. Of the burst of 550,000, about 400,000 were carried, and the whole run's p99 was 24,117 | p99 400, and 1,000 in the burst |

## 0.7.0 on 64 hosts

Each validator had a virtual machine with 8 AMD EPYC vCPUs and 32 GiB, and 25 more with 4 vCPUs ran the clients. The load is 150,000 payments a second from 30,000 connections, with Δ = 100 ms.
The runs are from `e91bb905` unless stated, on CPUs with AVX-512 IFMA, each with a new seed. The [journal](hosts-at-the-release.md) has the phases, what limits each run, and which runs had a history check. **No commit target is met.**

**These hosts were overloaded.** The hypervisor withheld 11 to 17% of the mean host's CPU time, which is its *steal*, and about 60% of the worst one's. A user-space tunnel between the hosts took further CPU time,
and 1 to 5% of the control messages exceeded Δ. A host with a steal of 60% can hardly carry this load.

The figures of 0.6.0 are from [another draw of hosts](hosts-at-0.6.0.md#the-runs-of-the-release), with a steal of 15 to 21%. Only [one table](#without-avx-512) has both versions on the same hosts.

```sh
vatrena-bench generate workloads/main.toml --duration-s 25 --seed 11 --with traffic.log_readers=1 --hosts hosts.txt --dir run --name "$NAME"    # on every host
vatrena-bench host --dir run --name "$NAME" --start-at "$START" --embedded-nodes --leave-down --catch-up-timeout-s 10 --result "$NAME.json.gz"
vatrena-bench merge *.json.gz --report report.json
```

### The main workload

`main` ran for 25 s and for 120 s, and carried its whole load.

| | 0.7.0 | 0.6.0 | Target |
|---|---|---|---|
| Commit p50 | 209; 211 | 247; 179; 225 | |
| Commit p99 | **601; 482** | 557; 281; 521 | 300, and then 200 |
| The median load host's commit p99 | 325; 411 | | |
| Settle p99 | 743; 669 | 908; 400; 1,013 | 400 |
| Cores of the median validator | 2.6; 2.7 | 3.3; 3.1; 3.2 | 2.0 |

A payment waited about 19 ms for its batch to be sealed, 96 until a quorum held it, and 90 for its block to become final. The links set a floor of [about 130 plus five hops](packets-and-wake-ups.md) at p99.

At [`df2a5d03`](speed-of-0.7.0.md), a validator executed a backlog at 950,000 payments a second with idle cores, and at 470,000 to 570,000 with a steal of 30%. The target is 600,000.

### Faults

In `main-crash`, the leader crashed at 5 s, and 31 validators were down from 11 s to the end at 32 s. In `main-byzantine`, 30 validators lied from 5 s on, and the leader joined them at 19 of 30 s.
With 31 faulty, every certificate needs all 33 others, so the slowest host [sets the pace](bare-quorum.md). Every payment of 0.7.0's runs settled.

| Workload | Version | Committed a second | Commit p99 | Target p99 |
|---|---|---|---|---|
| `main-crash` | 0.7.0 | 149,830; 149,895; 106,447 | **1,397; 1,456; 11,305** | 500 |
| | 0.6.0 | 128,915 | A third of the payments did not settle | |
| `main-byzantine` | 0.7.0 | 149,851; 149,941; 149,891 | **1,188; 864; 674** | 600 |
| | 0.6.0 | 149,872; 103,970; 121,368 | 995; 27,591; 13,279 | |

In the third run of `main-crash`, settlement stopped for 11 s, while a survivor with a steal of 62% caught up. `main-slow-crash`, `main-leaders` and `main-unshared` have no run of this version.

These ran once each at `4ecfd56c`:

| Workload | Commit p99 | Result |
|---|---|---|
| `main-restarts`, at 144,000 a second | 761 | All settled. 13 of 18 million payments took over 3 s, and the longest 3.4 s |
| `main-outage` | 15,344 | All settled. The backlog drained at about 300,000 a second, and the p99 was then 272 to 313 |
| `main-slow-survivor` | Not measured | A survivor with a steal of 48 to 62% held the ledger at a quarter to three quarters of the load, so the clients' backlog grew until the end |

![Commit latency per second in a run of main-crash of 0.6.0, at 75,000 a second](../docs/images/fault-timeline.svg)

### Without AVX-512

Signatures then take 2.4 to 2.8 cores, and 150,000 payments a second are the hosts' capacity. These are [three alternating pairs](speed-of-0.7.0.md) on the same hosts. That build also has [a rule for full uplinks](saturated-uplinks.md) that 0.7.0 lacks.

| | `2c9b3b40` | 0.6.0 |
|---|---|---|
| `main`: commit p50 | 479; 748; 305 | 1,539; 1,217; 1,223 |
| Commit p99 | 1,339; 2,200; 1,551 | 3,844; 2,925; 3,217 |
| The median load host's p99 | 1,335; 2,186; 1,532 | 2,516; 2,420; 2,300 |
| Settle p99 | 2,179; 3,346; 2,310 | 8,905; 7,926; 7,283 |
| `main-byzantine` at 75,000 a second: commit p99 | 497; 759; 1,844 | 552; 868; 530 |
| Cores of the median correct validator | 3.0; 2.9; 3.2 | 3.5; 3.5; 3.5 |

On 8 vCPUs without AVX-512, `capacity` of `6b698131` carried 381,000, 463,000 and 380,000 payments a second, alternately with 398,000, 380,000 and 314,000 for 0.6.0. A payment took 17.5, 16.8 and 20.7 µs, against 19.7, 18.2 and 24.4.
