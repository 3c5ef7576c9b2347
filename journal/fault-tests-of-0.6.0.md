# Independent fault tests of the redesigns

**Problem.** The manifest, the recovery, the freshness of reads and the protocol versions were written at the same time, each with its author's tests. A model that wrote none of them
looked for a lost payment, a fork, a wrong answer, a crash or a halt, above all where they meet.

**Method.** Each validator was a real process in its own network namespace. For a power loss, its directory was an ext4 volume that was shut down without a flush, so unsynced writes were lost.
Clients paid throughout, and read from single nodes. A balance had to include every payment that was confirmed before the call, and a lookup had to return the confirmed height.
At the end, every node had to serve one log with each confirmed payment once, and pass `audit`.

The networks had one to five validators and about ten payments a second, and no validator was Byzantine. The builds were debug builds of successive commits, on a machine with a load average of up to 200, so nothing here measures time.
Only the first row is a test of this repository.

| Campaign | Runs | Failed at first |
|---|---|---|
| [Stored histories](../crates/cli/tests/fixtures/README.md#networks-with-a-history) of five releases, and two with archived headers | 7 | 0 |
| Random power losses, partitions, pauses, changes, and empty, old or damaged disks | 38 | 4 |
| Archives that are unmounted, partial or restored, with lost indexes and manifests | 33 | 8 |
| Volumes that are mounted late, unmounted or replaced | 15 | 0 |
| Upgrade from each release, both activations, rollback and a missed activation, under faults | 8 | 0 |
| Two random disasters in a row, with forks, changes, and power losses during `recovery apply` | 28 | 0 |
| A recovery with one other feature, such as a gap, a follower, an added member or a new host | 21 | 1 |
| Detached nodes with a revoked credential, and followers across changes or on slow links | 16 | 3 |
| Stopping as many validators as a status page allows | 16 | 3 |
| Failed connections of the Rust client, at 2,000 payments a second | 6 | 0 |
| Names with a dead first address, and health probes | 5 | 2 |

## Findings

| Finding | Outcome |
|---|---|
| After a recovery, a replaced host had to apply the decision in order to connect, and then voted as if its empty write-ahead log were complete. With one lagging validator it forked, and 43 confirmed payments were lost | Fixed in 57ec7e9d |
| A validator with an empty disk exited at its start | Fixed in ab310be0 |
| After the loss of the manifest, nothing could use the intact archive. The first fix, a backup, needed a manual copy | Fixed in 2991af47 |
| A status page said that two more may fail while a link between two other validators was down, and that stopped payments | Fixed in b2d76319 |
| The Rust client never tried a name's second address if the first accepted connections | Fixed in b2d76319 |
| A follower lost its lease at a round trip of about a third of the lease duration, while the manual allowed three quarters | Open. The manual now states a quarter. At Δ = 500 ms and a round trip of 11 s, no read succeeded within 45 s |

Each reproduction passed after its fix. The random recoveries did not find the fork: they replaced `data/`, but never the whole host. Reading which condition lets a validator vote at once found it.

## Two suspicions about 0.5.0

- **A member's own validator exceeds its quota.** Reproduced: 290 MiB in 60 s at a quota of 1 MiB/s. Quotas apply on admission, and holders limit a lane only to [a share of their disks](../docs/lanes.md#limits). That share excludes archived data, so archiving lifts the bound on the total.
  It has no expected failure. The holders' state machines do not receive `member_quota_mib_s`, so a test of them cannot set it, and would still fail after a fix.
- **A node keeps descriptors after its clients have closed.** Not reproduced in one run. After 100,000 abandoned handshakes, it released 5,000 closed connections at once, twice. It released 5,000 whose packets were dropped after 20 s.

## Wrong guesses

- The first long history had sealed segments of headers and results, but `archive` had kept them until their next checkpoint. The generator now asserts that they are archived.
- A migration test on a whole network proves little, since peers repair what one node loses. So the test also runs each complete node alone.

## The reproductions of earlier bugs

At 56bc3f79, 92 of the 107 scripts of 0.4.0 passed unchanged.

| Scripts | Cause | Result |
|---|---|---|
| `retention-one-date-refuses-file` | A regression: one malformed date refused the whole file | Fixed in 7afbc4dc |
| `archive-fails-on-full-disk`, `index-rebuild-drops-archive`, `archive-shared-destination-truncates` | `archive` needs `--init`, and leaves no link | They pass with `--init`, the last with `audit` as its check |
| `no-repair-during-backfill` | It calls a private method of the Python client | It passes with the new name |
| `account-key-change-no-delay` | A follower of a follower needed over 2 s for its first lease | Fixed in 1cd4b5bf |
| `backfill-deadlock-stops-settlement` | It signs an old transaction version with ids | An equivalent with `vatrena pay` passes for two, three and four validators |
| `reused-id-unsigned-absence`, `frozen-payer-added-id-rjct`, `expired-reason-unverified`, `add-member-archive-halt` | They expect the old rules of ids, or use a client of 0.4.0 | Not adapted |
| `fork-recovery-hangs`, `forged-own-batch-stops-lane` | They use `member confirm-log`, and the old preface | Not adapted |
| `results-directory-empty`, `health-poll-deadlock` | The kill at `mkdir` no longer fires, and the directory of an example is absent | Not adapted |

Of the 24 Python scripts of 0.5.0, 17 passed unchanged, and `archive-supplementary-groups` with `--init`. Four use `member confirm-log`.
`customer-data-at-other-banks` and `suspended-member-pays` still fail.

## After signatures moved before execution

At 7998ff84, three further runs of the random faults, of 60 s each, passed with 3,324 confirmed payments and 1,788 reads. Their links had no rate limit, and no validator was Byzantine.
At the earlier 4833247f, the node simulator passed 300 new seeds from 710000.
