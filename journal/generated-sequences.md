# Generated sequences take random steps

## The problem

`vatrena pay` without `--sequence` or an id must invent a sequence. Two requirements pull against each other.

- An account stores its sequences as a bounded number of ranges, so a generated sequence should extend a range.
- A copy of the client's state must not generate the same sequence as its original. Otherwise two equal payments share one, and the
  documented retry of the second reports the outcome of the first.

A sequence that extends a range has two possible values, so under the old rule two identical machines collide at least half of the time.
0.5.0 therefore tried to detect copies, with a token in `/dev/shm`. That failed in both directions. A snapshot of a machine's memory
copies the token. And logind deletes it at each logout, so every payment drew a new range: with `--max-accounts 2`, the 13th ended with
`sequence_limit`.

## Options

| Option | Verdict |
|---|---|
| A token on disk, bound to the boot id and the inode's change time | Fixes the logout. It misses memory snapshots, and adds live rollbacks of a file system |
| Acquire each sequence with a transaction of its own | Correct without any state, but doubles the latency, and is a reservation again |
| Generate a UETR instead | `pay` documents a sequence in its output, and a retry with it. An id also expires with the window |
| Sequences from the clock, whose old gaps the ledger retires | 15 digits leave about 300 random values a second, and one fast clock retires the present of all other clients |
| **A random step, and the transaction skips the sequences below it** | Chosen |

Only the last was built; the verdicts on the others are argument.

## The design

Transaction version 7 has a count of skipped sequences. The client draws it below 2^22, so two copies collide once in four million, and
a wrong answer also needs equal payments and an unknown outcome. A run stays one range. The tokens are gone, and so is the proof of
absence that preceded every such payment.

A stale state may generate a sequence that its original has skipped. The payment then has no effect, the client proves that, and starts
a new run. The scope `submit` cannot read the account's ranges, so it takes the report from a quorum instead.

A skipped sequence gets `sequence_used` in the log, and not `sequence_retired`. The set records retirement by one threshold, and raising
that to 15 digits would have turned every repetition of a user's own low sequences into `sequence_retired`, which nodes do not answer from
their index.

Before protocol version 2 is active, each generated sequence starts a new range.
