# The baseline

The baseline is commit `a861c58b868e067ed5e086b143ff4fff9ddc488b`, tagged `baseline`: the complete system with AlterBFT's commit rule and
direct broadcast as its defaults. Signatures, TLS, execution and `fsync` are on, with the data on tmpfs.

```sh
cargo build --release
target/release/vatrena-bench run workloads/local.toml --dir /dev/shm/run --report report.json
```

## Figures

Three runs of each workload, in the order in which they ran. No run had a violation or a view change.

**A dedicated 32-core machine**: AMD EPYC, Zen 3, without AVX-512 IFMA, 126 GiB.

| Workload | Committed per second | Commit p50, ms | Commit p99, ms | Settle p99, ms | Unresolved |
|---|---|---|---|---|---|
| `smoke` | 510 | 103, 103, 104 | 133, 132, 134 | 144, 144, 146 | 0 |
| `local` | 28,967, 29,998, 29,998 | 1,068, 293, 225 | 3,437, 788, 412 | 4,000, 915, 498 | 0 |
| `local-64` | 3,088, 3,305, 3,733 | 5,841, 5,849, 3,508 | 23,609, 20,070, 15,507 | 25,510, 21,922, 16,490 | **14**, 0, 0 |

This CPU does not carry `local-64` at the baseline: the machine is saturated, and one run left 14 payments without a
settlement receipt 30 s after the last phase.

**A shared 32-core machine**: AMD EPYC, Zen 5, with IFMA, at a load average of 46 to 244 before each run. The runs got
15 to 23 cores in `local-64` and 13 to 16 in `local`, so these latencies are upper bounds.

| Workload | Committed per second | Commit p50, ms | Commit p99, ms | Settle p99, ms | Unresolved |
|---|---|---|---|---|---|
| `smoke` | 510 | 103, 103, 104 | 134, 133, 131 | 147, 145, 144 | 0 |
| `local` | 29,998 | 319, 214, 167 | 989, 546, 483 | 1,181, 679, 599 | 0 |
| `local-64` | 3,829, 4,986, 4,826 | 3,512, 920, 1,405 | 12,280, 2,179, 3,342 | 13,664, 2,806, 3,850 | 0 |

On the Zen 5 machine once it was idle, `local` took 150, 173 and 161 ms at p99, and `local-64` 2,116.

## Roofline

Measured on the Zen 5 CPU. The last column is one validator at 150,000 payments of 512 bytes a second.

| Work | Cost | Cores |
|---|---|---|
| Ed25519, sign | 7.3 µs | |
| Ed25519, verify one | 16.8 µs | 2.5 |
| Ed25519, verify in a batch of 33, 64, 512 or 4,096 | 7.9, 6.4, 4.8 or 3.7 µs each | 1.2, 0.96, 0.72 or 0.56 |
| SHA-256 of 512 bytes | 0.40 µs | 0.06 |
| One Merkle node | 0.11 µs | 0.02 per tree |

On one machine these costs multiply by the number of validators. `local` verifies 480,000 payments a second in all, and
`local-64` 320,000 plus about 340,000 certificate signatures: 3 and 5 cores at these rates.

## Where the time went

Cores on the dedicated machine, summed over the validators, in the second run:

| Workload | All | `verify` | `control` | `certifier` | `ingress` | `api` | `bulk` | `executor` | Load generator |
|---|---|---|---|---|---|---|---|---|---|
| `local` | 26.1 | 15.6 | 2.6 | 0.7 | 1.8 | 1.6 | 1.4 | 0.9 | 3.0 |
| `local-64` | 30.1 | 8.2 | 13.9 | 3.4 | 0.3 | 0.3 | 1.8 | 0.4 | 0.7 |

Two findings followed. The roofline held only for CPUs with IFMA: here a signature cost 34 µs (`signature-pooling.md`).
And with 64 validators most of the cost does not depend on the load. At commit 6b3d4ce, with faster signatures,
`local-64` still used 24.7 cores at 1,000 payments a second, against 26.4 when saturated by 5,000: certificates and
packets cost each validator about 0.3 core at 40 blocks a second. Longer block and batch intervals helped (commit p99
4,362 ms at 25 and 20 ms, 1,573 at 50 and 40, and 858 at 75 and 50 with an 8 ms verification pool; one run each at
commit 4a3784f), but none reached 250 ms on this CPU.

`commit-rule.md` compares the commit rules on the baseline commit.
