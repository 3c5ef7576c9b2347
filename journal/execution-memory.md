# Cache misses and hand-offs in execution

## Problem

On 64 hosts at 150,000 payments a second, execution, its hashes, its indexes and its snapshots took 0.53 cores. Most of that time was spent waiting for memory.
