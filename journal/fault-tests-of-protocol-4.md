# Independent check of the promises under protocol version 4

A model that wrote none of the product's code ran [the promise check](../tools/promise-check/README.md) on release builds as the features arrived, with three to seven validators. It found no loss and no wrong answer.
The machine was shared, with a load average of up to 250, so no run judged a latency.

| Check | Runs | Last commit |
|---|---|---|
| `promise_check campaign` | About 90 scenarios, many with 1 or 2% loss of bulk packets. The last build ran each family but `smoke` once | 7689a69e |
| `payment_check upgrade` from the released 0.7.0 | 6, two of them on the last build. One is known to have had an id window | 7689a69e |
| `run-combined --old-program` with 0.7.0, which activates under a Byzantine leader | 3 | 7689a69e |
| `payment_check campaign`, `gateway` and `resending` | 2 to 4 each | 7689a69e |
| `payment_check instant` | 2 | f583d81b |
| "N more may fail" of five validators, after kills, pauses, empty disks and lost packets. That many more were killed, and a payment had to settle | 18 trials, 13 with a spare validator | 41095b25 |
| `stored_history` on a network that the released 0.7.0 wrote. It has the same kinds of files as the fixture, so it is not committed | 1 | 7689a69e |

## What looked like a fault

| Observation | Cause |
|---|---|
| No transaction was ordered for 15 s in `bare-quorum:7`, seed 9 | Release 0.7.0 has the same 15 s. The schedule restarts further validators beside f that are down, and each restart then waits for `startup_timeout_ms` |
| Intervals of 12 and 19 s in `full-windows:7` | The figure included the idle time after the load. Without that, six scenarios each had at most 2.0 s on c4d753b7, and 2.1 s on 0.7.0. One earlier run ordered almost nothing for about 5 s while its quorum needed a lagging validator, and one of 0.7.0 for 3 s |
| Validators of 0.7.0 on links of 20 Mbit/s did not recover within 10 s | They had missed about 20 MB. These scenarios now allow 40 s |
| An upgraded node did not start | Its store's credentials had mode 644, which 0.8.0 refuses. The upgrade steps now point to those checks |

## Not checked

Bounds on latency and throughput (the bound of P9, P11 to P13), the long stalls of P8, a real loss of power, committees above seven, a gateway's list of hubs and its reloading, and packet loss on control links beside Byzantine validators, which is outside the fault model.
