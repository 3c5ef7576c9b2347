# Why `cargo test --workspace` takes 20 minutes

Cargo runs its 120 test binaries one after another, and each lasts as long as its slowest test. Most of those tests wait for real timeouts, so the cores are mostly idle.

Each binary ran once with `--report-time`, at the tests of release 0.7.0. The 32 cores were shared, with a load average of 40 to 220, and the simulations had six of them. The wall times are therefore upper bounds.
The tests of `vatrena-bench` and the node simulator's `seeds` were not measured.

| Crate | Binaries | Sum of wall times, s | CPU time, s | Slowest binary, s |
|---|---|---|---|---|
| `cli` | 38 | 786 | 2,258 | 141 |
| `simulator` | 10 | 345 | 875 | 112 |
| `lanes` | 17 | 238 | 325 | 88 |
| `node` | 3 | 83 | 201 | 56 |
| All measured | 116 | 1,592 | 3,871 | 141 |

The CPU time would fill 32 cores for two minutes. No single test is the cause: the slowest, `repair_is_durable_when_its_record_leaves_the_saved_damage`, took 141 s.

| Option | Expected gain | Obstacle |
|---|---|---|
| One test binary for each of `cli`, `simulator` and `lanes` | At best from 1,369 s to their slowest tests' 341 s. Not built | It moves 60 files and changes each `--test NAME`. `reserve_ports` keeps its ports until the process exits, so one binary would need to release them |
| `cargo nextest run --workspace`, which has one queue for all binaries | Similar. It works today | It is a separate installation |
| Shorter timeouts in the slowest tests | At most a few minutes | It changes what those tests check |
