# Faults and overload on separate hosts, before 0.7.0

## Questions

One machine cannot answer these, since a validator at 150,000 payments a second needs over three cores of its own.

1. Does the [admission by settlement](admission-by-settlement.md) keep the ledger at the rate of its slowest needed validator, and does it recover, at the full rate? Eight validators are enough, since each executes the whole load.
2. With 64 validators, does the ledger carry the load with 31 down and with 31 lying, and do validators on slow links keep up? The budgets for catch-up are per source, so this needs the full committee.
3. Does the network settle within 3 s while an eighth of it restarts every 10 s?
