# Faults of the clients and the status that had one cause each

| Fault | False assumption | Fix | Test |
|---|---|---|---|
| The Rust client sent 200 payments a second for ever, after one failed connection to each validator | Only a new connection shows that a validator is reachable | Any answer to a copy that was sent after the failure does | `backlog_drains_after_one_failed_connection_to_each_validator` |
| `EUR1.234.567,50` paid 50.00 | A second set of rules can predict what the amount parser accepts | Adjacent fields are joined and given to that parser | `every_amount_with_a_currency_that_is_accepted_in_quotes_is_refused_without_them` |
| `--until` lost its time, and a date east of UTC gave another period | A date parser refuses a time; a day is a day | `PeriodBound`, and one `time_zone` | `period.rs` |
| "1 more may fail" stopped payments | A validator that votes in time is part of a working quorum | The states `lagging` and `bulk_down`, and peers report their missing links | `monitoring/tolerance.rs` |
| A report could not be written after paying | Opening a file shows that it can be replaced | The check opens the same `Destination` as the write | `output_file.rs` |
| A name's first address hid its second | A failed address fails quickly, and at the TCP level | The addresses race through the whole handshake | `transport.rs` |
| A lost PKCS#11 session was never reopened | A session lasts as long as the process | Any failure in an existing session is retried once in a new one | `keys/tests/token.rs` |

## What failed

- **The first split-amount check regressed.** It took the characters `.`, `,` and `+` as the start of the number, so `Fr. 17,234.50` and
  `+17,234.50` were paid in part, which 0.5.0 refused. An independent test found that within half an hour, with `17,234.50 Euro`. The number now
  runs from the first digit to the last, and everything around it is a unit or a sign.
- **Racing only the TCP connections** left a first address that accepts and then stays silent, as a load balancer without backends does.
- **Counting only this node's own links** still promised two more failures while a firewall separated two other validators. Both ends of such a
  link now count as unknown. That is one more than necessary, but a page cannot know which of the two an operator will keep, and a liar can
  lower the count only by itself.

## Trade-offs

- `SAR104,250.00` under `invoice,amount` is refused again, since it is also SAR 104,250.00. Quotes or `--expected-total` decide it.
- A bare `17,234.50` under `invoice,amount` stays invoice 17 and 234.50. Those are exactly the bytes that a spreadsheet writes for that row, so
  refusing them would refuse most ordinary files with a numeric column before the amount. No reader can accept one meaning and detect the other.
- A commit of a copy from before the failure does not make a validator reachable, since a dying validator's last answers would attract new payments.
- The keepalive needs a user timeout above its idle time, so a silent API connection now fails after 20 s instead of 10 s with data in flight.
- A PKCS#11 module that recovers only after `C_Finalize` still needs a restart of the process: finalizing would end the sessions of its other tokens.
