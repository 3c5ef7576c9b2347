# Admission follows the lane window

## The problem

Two controllers bounded one backlog. Holders used the [lane windows](certified-windows.md), and owners used [two estimates of the settlement rate](admission-by-settlement.md). Neither knew the other's limit.

The commit window followed an average of the lane's rate over a second. Below saturation that measures the offered load, and not the capacity. So a rise from 4,000 to 40,000 payments a second was refused for 3 s, far below the capacity.

## Unsettled bytes

| Option | Verdict |
|---|---|
| Only the lane window | It is a time at the link rate. Behind a link of 10 Gbit/s and a slow executor, settlements would lag beyond the lease, until validators refuse everything |
| Also refuse while the oldest unsettled payment is over 5 s old | It alternates between pauses and bursts, and stops commits during a catch-up that the window would cover |
| **Also stop the growth of the backlog at the first late settlement** | Chosen. It needs no rate. A pause has no settlements, so only the window limits it |

Only the last was built. At twice the rate of the slowest needed executor, the closed loop's longest lag was 7.0 s if a settlement is late after 3 s, and 6.1 s after 2.5 s. Links of a hundred times the rate changed nothing.

Refusing at three quarters of the window gave a commit p99 of 926 ms during a pause of 5 s after a crash, which 0.7.0 had covered. Seven eighths gave 159.

The refusal after 15 s without a certificate stays: at a low load, the window would last for minutes.

## The commit window

The average now binds only while a batch has waited for half of the target delay. Until then the window has a floor. Each floor was run with 12 seeds of the closed loop, whose tests have limits close to their results: with 0.7.0, 8 of the 240 runs failed.

| Floor | Failed runs | The tests' own seed |
|---|---|---|
| Four times the window | 7 | 400 ms against a limit of 399, with slow lanes near the capacity |
| That, and only a second after the last queue | 8 | The same |
| That, with a target delay 50 or 100 ms shorter | 9; 11 | The same |
| A tenth of the lane window | 8 | The same |
| **A sixteenth of the lane window** | 7 | Passes |

These differences are noise. The last two floors follow the link's capacity, and so add nothing for a lane that already has its share of it. The sixteenth was chosen from them because it keeps that test passing, and still covers the time in which a batch reaches a quorum.

## On real processes

`workloads/burst.toml`, in three alternating runs on a busy machine. The later build also had the other changes of that day.

| | 0.7.0 | Now |
|---|---|---|
| Commit p99, ms | 893; 880; 931 | 149; 152; 235 |
| Refusals | 252; 86; 91 | 0; 0; 0 |

Beside two other workloads that saturated 32 cores, the first second of the burst had a p99 of 193 to 274, against 909 to 1,384. The later seconds were then short of CPU time, and had more refusals than before: 1,342 to 2,690, against 261 to 964.

## What stays

With 31 of 64 validators down and a slow survivor, every lane waits for that host, so the commit window refused 212,000 of 5.5 million payments on 64 hosts, before this change. No other validator is faster then. Whether a longer target delay would lower the p99 is not measured.
