# When a node without data gives up on a snapshot

**Problem.** The decision to execute from height 1 is durable, and costs the whole log. It was also the default after 10 s without an eligible offer. A model reached it in three ways, with at most one node down.
A replay is always safe, and a wait is not always live: the peers may take no snapshot until this validator signs results.

| Evidence | Follower | Validator |
|---|---|---|
| Most trusted sources have no snapshot | Replays at once | Replays at once |
| Silence, or offers that do not verify | Waits | Waits |
| After 10 s, one source has no usable snapshot, and none is eligible | Replays | Replays once q − 1 validators have answered |
| After 10 s, a minority offers one of an earlier epoch | Waits | The same |

Trusted sources are a follower's upstreams, or the other present validators. With fewer than q − 1 of those, a validator could certify nothing anyway. Its 10 s begin when that many are connected.
A first draft began them at the first connection: after a long partition, the first answer then ended the wait before the majority had arrived.

| Option | Verdict |
|---|---|
| A new answer, "unknown" | Rejected. It needs a transport version, and silence says the same to a node that repeats its request each second |
| A downloading node never answers | Rejected. Validators that all lack data would wait for each other, so a node still denies to its own sources |
| Accept an earlier epoch's snapshot from a minority | Rejected. Retired keys can forge one |
| A snapshot on request | Rejected [before](state-transfer.md#chunks): any peer could cause the writes |
| **A snapshot just after each change and recovery** | Chosen. Only a majority can cause it, and all nodes take it at the same checkpoint |
| Switch to a snapshot during a replay | Not built. It would also cover a follower whose only reachable upstream falsely denies, but execution and the API would have to start twice. The expected failure is `false_denial_of_the_only_answering_upstream_causes_no_replay` |
