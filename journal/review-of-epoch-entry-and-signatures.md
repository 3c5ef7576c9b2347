# Review of epoch entry and of signature checks before execution

A model that wrote neither change read their first versions. It reproduced none of the findings below.

## Entering an epoch without a restart

The first view of an epoch needs no view change, since no earlier view has a lock. The check that no earlier process voted in the new epoch holds under H1 and H2.
A node stores a change before any thread enters its epoch. The review found three gaps in the first version:

| Gap | Consequence | Proposed rule |
|---|---|---|
| A validator V skips start-up although it has no link yet to a member that the change adds, resumes or gives a new transport key | That member ends its start-up early with f + 1 answers, and its abstention ends before V enters. A Byzantine leader then sends each a different block. Neither gets the other's echo, and each is a quorum with f Byzantine validators | A changed member waits for every voter, or until none can still enter without start-up. A late validator also expects the changed members |
| A peer's marker of the epoch after next discards its buffered frames, and the input still counts as complete | V votes in the first view without the locks of that epoch | Keep the frames of the next epoch |
| A validator that has locked the boundary, but not finalized it, still answers a read index | With f Byzantine validators of an odd committee, it signs a head that hides the next epoch's blocks | Answer none while the lock may be a boundary or padding |

Each needs a test that fails without its rule. The protocol simulator of that version ends at the boundary, so it cannot find them.

## Signatures

The executor and `audit` accept only a `CheckedBatch`, which only the signature check creates. The executor's reader checks every batch of the log, whether it was pushed, fetched or replayed
after a restart, and also when it executes from certified outcomes after a state transfer. A forged transaction reaches neither the ledger nor the used ids.
The review ran no forgery through a state transfer or a follower on real nodes.
