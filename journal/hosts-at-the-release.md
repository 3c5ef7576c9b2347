# Faults on 64 hosts, at the release of 0.7.0

## Questions

One machine cannot answer these, since 64 validators at 150,000 payments a second need over 160 cores.

1. Does `main-slow-survivor` still leave payments unsettled, as it once did [for an unmeasured cause](hosts-at-0.7.0.md#64-validators)?
2. After the speed work, does any settlement take over 3 s during `main-restarts`, and does `main-outage` still drain?
3. What is the p99 of the release: healthy, with 31 down and with 31 lying?
