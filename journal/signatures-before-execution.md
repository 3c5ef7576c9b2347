# The collapse with f validators down, and signatures before execution

## Problem

On 64 hosts, 0.5.0 fell to a third of its rate and a commit p99 of 11 s once 31 validators were down. Two survivors had lost 45% of their CPU time
to the hypervisor. With exactly a quorum up, every commit needs the slowest survivor.

`local-slow-crash` reproduces the seconds of latency on one machine, but not the fall to a third of the rate. Two of 16 validators get half of the time of one core,
the API is paced as on a real link, and 7 others are killed at second 8. All runs below shared 32 cores with compilers, so their times are noisy.

## Hypotheses

| Hypothesis | Finding |
|---|---|
| The slow survivor's signature checks delay every acknowledgement | Confirmed. They took 0.205 of its 0.55 cores, and a batch waited 186 to 362 ms for them at p99, against 9 ms elsewhere. Dissemination then reached the admission window's target delay |
| The API's paced input grows too slowly | The limit that bound was the paced *output*. Receipts took twice the bytes of submissions. Their limit stood at 10.6% of the link, was saturated after the crash, and needed several seconds to double |
| Admission closed because result certificates lagged | Not seen. In the one run that was sampled, the window for commits was full, and the one for settlements at most half full |
| The slow survivor lacked data, and fetched duplicates | Not reproduced: it fetched under 1 MB. The duplicates on the hosts remain unexplained |
| Clients opened connections without end | Not reproduced: about 2,500 beyond the first 4,000, with or without the changes |

## Designs for the signatures

| Design | Result |
|---|---|
| Holders check, and finality waives the check. 62464fb8 still has it | A slow host can skip checks while more than a quorum is up, but none once the quorum needs it |
| **Holders only hash and sync. Every node checks before execution, at nice 10** (6089a782) | Chosen. A batch waited 41 to 53 ms at p99 on the slow hosts. Hashing and checks together took 0.193 cores instead of 0.205 |
| The same, but one forgery voids its whole batch | Not built. It would bound the cost of forgeries, but a valid payment with a commit receipt could then have no effect |
| The same, but certified outcomes replace the check in a replay | Not built. It would restore the speed of a replay, and again make a node rely on the checks of others |

A forgery gets the existing outcome `wrong_key`, which claims nothing, so no format changes. The rule applies under every protocol version: no stored log has
a forgery, and no earlier release connects to this one. Isolating invalid signatures costs an estimated ten times as much as verifying valid ones, so holders stop the lane for ten minutes.

The cost is that nothing waives a check. Followers, replays and catch-ups now verify every signature, which they never did. Their slowdown was not measured.

## Runs

Commit p99 in ms, of the seconds after the crash. Seed 1, one run each:

| Version | Worst second | Seconds over 1,000 ms | Refusals | Hedges |
|---|---|---|---|---|
| Before | 3,949 | 11 | 26,555 | 27,296 |
| Signatures before execution | 3,064 | 5 | 4,420 | 15,776 |
| And failover capacity in the pacing, and 3.5 s for settlements | 1,843 | 1 | 2,346 | 4,338 |

The last row also has other commits of that hour, and its two changes were not measured apart. Nor was the nice value. Three alternating pairs of the first and the last version:

| Seed | Before: median second, worst second, refusals | After |
|---|---|---|
| 1 | 1,262; 3,015; 31,008 | 457; 1,843; 2,346 |
| 2 | 2,195; 4,489; 73,143 | 477; 729; 933 |
| 3 | 3,326; 6,226; 89,220 | 905; 1,376; 10,054 |

## What failed

The first rule for the pacing let the limit of payments always rise to four times their rate. A client flood then queued 121 ms on an overstated link, which its test
forbids. Now only traffic that leaves its limit unused gains that capacity. The pairs above preceded this correction. A member that first sends steadily and
then floods can still reach 25% of `bulk_mbit_s` at once, which matters if that is overstated more than fourfold.

## The rate of a lane

Only admission applied the quotas, so a member's own validator stored 290 MiB in 60 s at a quota of 1 MiB/s. A holder cannot attribute a batch's payments to members without executing it,
and a correct lane carries the payments of any member. So holders limit each lane to twice the largest quota, with which a quorum of lanes can carry all quotas.
They charge the log's bytes, so an owner gains nothing by changing holders. That bounds the same minute to 168 MiB, by calculation.

## What remains

None of this has run on separate hosts. The slowest payments are those that clients send to a slow survivor, which does not yet turn them away.
Its missing data has no priority beyond the existing ranks.
