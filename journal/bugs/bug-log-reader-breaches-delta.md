# One `vatrena log --transactions` made a third of all control messages late

Found by a model that wrote none of the code.

**Symptom.** On four idle validators with links of 100 Mbit/s, one ordinary log reader made 17 to 41% of the control messages miss Δ, at every validator.

**Cause.** The API's output was not paced, and a reader takes stripes from all nodes at once.

**Fix, tests and cost.** The link budget; see [the fork with the same cause](bug-log-readers-fork-chain.md). The same reader makes 0 of 1,815 messages late, the slowest taking 34 ms.
