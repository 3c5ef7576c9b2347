# Round 0 during the view change

**Problem.** A change of leader waited 2Δ for the locks, two hops for `NewView` and the proposal, and then Δ before the first vote. If a live peer sent no `NewView`, the leader also waited 3h for it.

**Decision.** [Rule C11](../docs/protocol.md#consensus): round 0 is proposed and echoed during the first wait. An echo only prevents votes, so both waits keep their length, and acceptance still follows the activation.

**Figures.** `vatrena-simulator incidents --validators 32 --runs 9`, with Δ = 100 ms: the median run's longest wait in ms, on quiet / noisy hosts. Nothing else changed between the columns.

| Incident | Before | After |
|---|---|---|
| Crash | 448 / 876 | 310 / 873 |
| Crash that leaves a quorum | 793 / 1,310 | 603 / 1,116 |
| Silent leader | 953 / 1,507 | 750 / 1,316 |
| Censor | 943 / 1,515 | 741 / not measured: one run blamed a correct leader, which led to [a larger budget](fixed-deadlines.md) |

With that budget, and h covering the whole round trip to a quorum, the nine noisy runs with a censor blamed no correct leader, and their median was 1,512 ms. The other rows were not measured again.

With real processes, this rule was measured only together with [the fixed deadlines](fixed-deadlines.md): three alternating runs of 16 validators at Δ = 100 ms and 3,000 payments a second, on a busy machine.

| Workload | Figure in ms | `942871ef` | `63f0a15b` |
|---|---|---|---|
| One crash of the leader | Commit p99 in the worst second | 442, 446, 446 | 336, 336, 340 |
| `local-leaders` | Commit p99 | 850, 783, 848 | 608, 611, 595 |
| | Longest commit | 1,546, 965, 1,180 | 831, 969, 826 |

Each commit ran its own attacks. The later `use_deadlines` delays complaints by 160 ms instead of 100, and the later `flood` blames in favor of every successor.

**When the leader may propose early.** It cannot replace its round 0, so a higher lock that appears later costs its term.

| Condition | Verdict |
|---|---|
| Always | Byzantine validators could replace every correct leader with a hidden certificate |
| No echo above the leader's lock | In the narrow setting, some echo is always above it |
| No vote above the lock that the leader has seen | It misses votes across a reconnection or a restart |
| **No vote above the lock in the validators' reports** | Chosen. A false report only forces the earlier, slower path |

**Why a crash on noisy hosts gains nothing at 32 validators.** With a block every 25 ms, the last blocks have some fast votes but no certificate when the view ends, so the leader must wait.
At 64 validators, nine of twelve runs took 645 to 798 ms, and three about 900.
Deferring the blame for up to 2h, until the last block is certified, moved the median at 32 validators from 873 to 859 ms, and the worst quiet run from 492 to 342. The median's gain is within the spread of the runs, so that rule was dropped.

**Model checker.** Early echoes multiply its states. No fork exists in the searches of [the model checker](../crates/simulator/README.md#model-checker); the largest has 144 million states. Without the second comparison with the lock, it finds one.
With early echoes, seven validators, and five with rounds 2,1, did not finish in 20 minutes on a busy machine. The first of those was later run to its end: `model --validators 7 --byzantine 3 --rounds 1,1 --wide-start` found no fork in 195,400,395 states, after 18 minutes of CPU time. CI keeps the search without early echoes for that reason. A model that wrote none of the code reviewed the rule.

## Not built

- **One hop less between a quorum holding a batch and its proposal.** The poll is already timed to arrive with the batch, so only the attestation's hop is left. To skip it, the leader would propose tips without a certificate.
  One batch that then reaches no quorum would end the view, so slow bulk data would replace leaders, against P4. Votes that carry a height per lane avoid that, but they change what a certificate means, and so every proof.
- **The lock in the commit vote's packet.** It [is unsafe](ordering-latency.md#c-fewer-packets). Corking the lock in the kernel until the vote follows would let a stall delay it by 200 ms, which exceeds Δ.
