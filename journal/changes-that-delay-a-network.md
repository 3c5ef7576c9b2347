# Can a parameter or a withholder prevent the next change?

A model that worked on the code ran both experiments once, on one shared 32-core host. Neither led to a new check.

## Extreme parameters

Three validators with Δ = 50 ms and without anonymous access made a change, and then a second one. Every second change took effect, and a payment settled after it.

| First change | Second change took |
|---|---|
| `block_interval_ms` = 4,000, 20,000, 60,000 (with `window_rounds` = 2), 600,000 | 5, 21, 46 and 570 s: until the leader's next poll |
| `delta_ms` = 112,000, nearly the most that `availability_ttl_ms` permits | 285 s to halve it. The first took 571 s. Both are the start-up of about 5Δ |
| `delta_ms` = 5,000, with `startup_timeout_ms` at its maximum | 26 s |
| `block_interval_ms` = 1, with `window_rounds` = 2 or 1,024 | Under 2 s |
| `max_clock_skew_ms` = 1,700,000 | Under 2 s |
| `availability_ttl_ms` and `startup_timeout_ms` at their minima | Under 2 s |

The maximum of `availability_ttl_ms` bounds `block_interval_ms` to 30 minutes, which was not run. A quota of 0 is refused.

## Withheld bodies

`lane_lag` and `execution_lag` keep a validator from counting in `change submit`. Seven validators on 20 Mbit/s links got payments of 8,000 bytes for 40 s, and three had the behavior `withhold_body` from 8 s on.
The four others were sampled every 2 s until the run ended. `lane_lag` needs a wait of 4.0 s.

| Payments a second | Samples with a blocking finding, with withholders | Without | Longest wait for a body, with withholders | Without |
|---|---|---|---|---|
| 130 | 0 of 21 | 0 of 21 | 0.5 s | 0 |
| 185 | 0 of 34 | 0 of 22 | 3.8 s | 0.5 s |
| 205 | 0 of 35 | 0 of 27 | 4.0 s | 2.7 s |
| 225 | 2 of 35 | 9 of 31 | 6.6 s | 11.8 s |
| 260 | 5 of 38 | 17 of 35 | 7.3 s | 15.6 s |

Withholders raise the wait to the threshold, but the finding appeared only at rates at which the load alone causes it, and for at most four samples in a row. `execution_lag` never appeared.
So this behavior can make an operator repeat `submit`. The benchmark cannot combine a change with Byzantine faults, so no removal was submitted, and a stronger attack is not excluded.
