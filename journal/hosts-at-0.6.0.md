# Version 0.6.0 on 64 hosts

## Questions

One machine cannot answer these, since 64 validators at 150,000 payments a second need about 180 cores.

1. Do [acknowledgements before the signature checks](signatures-before-execution.md) remove the collapse with 31 validators down, also when two survivors have half of their CPU time?
   One machine reproduced the latency of that collapse, but not its loss of rate.
2. Every node now verifies every signature. What does that cost a validator of 64, and where does the rest of its CPU time go?
3. Which stage limits `target`, which has never run?
4. Why does a validator on these hosts execute a backlog more slowly than it executes live blocks? One machine does not show that. Four validators are enough to answer it.
