# Certificates of results, and where execution resumes

A settlement receipt needs q signatures on a block's results, possibly years later. Consensus does not provide them.
These choices rest on argument and on the tests in `crates/node/src/execution/tests`, not on comparative measurements.

## Who has the signatures after a crash

Signatures are broadcast once and may be lost. If every validator crashes after executing a block and before collecting
its certificate, and each resumes from a later snapshot, nobody can ever sign that block again, and its payments have no
receipts. Storing own signatures would need a sync per block.

Instead a snapshot is taken only at a checkpoint up to which every certificate is stored and synced. For any height, an
honest validator then has the certificate, or will execute the block again. It also leaves one cursor: the result store
and the index may be ahead of the snapshot, which is harmless, and a result store that is behind invalidates the snapshot.

## Bounding what waits for certificates

Executed blocks wait in memory, so the executor must stop at some point. The first plan let a lagging validator skip
checkpoints. But then the checkpoint that a stopped executor waits for may be one that nobody else signed. Now every
validator signs every checkpoint, and the lowest incomplete block has been or will be signed by every honest validator, so
waiting cannot deadlock. The cost is hashing every checkpoint during catch-up, on a thread that is not the bottleneck.

A plain bound in bytes would have stalled the executor at each checkpoint once a single checkpoint's changes exceeded it,
at about 300,000 changed accounts. The largest waiting block is now exempt.

## What a liar can do

- A signature message carries no header, only a height: 73 bytes. A signature counts only if it is valid for the
  receiver's own result, and each validator gets one attempt per height.
- A node that computed a wrong result never collects q signatures. It then fetches the certificate, sees the
  contradiction and stops.
- Responses reach 1.5 MB, and were decoded before the check that they had been requested, on the thread that settles
  payments. The check now reads two bytes first.
- An honest validator that replays could sign thousands of blocks a second and exceed its control budget. Broadcasts are
  now paced to 1,000 signatures a second, and queued ones are dropped once their block is complete.
- 31 validators that send invalid signatures force single verifications for every block. That costs CPU and a few
  milliseconds, by estimate; they are not muted.

## Measured

Three validators at 50,000 payments a second, 1,000,000 accounts, one run on a busy machine: a validator restarted with an
empty disk after 28 s of load, and had fetched and executed everything, about 1.6 million transactions, within 5 s. The
bodies arrived first; execution was the last to finish.

On 64 hosts at 150,000/s the certifier takes 0.04 core, and a block is certified a median of 45 ms after it is executed. Up
to 30 ms of that is the wait for another control message to share a packet with.

Five validators with a snapshot every 10 blocks, at 1,500 payments a second for 40 s: 14 kills with SIGKILL, all five at
once twice, one old disk and one empty disk. All 60,081 payments got their settlement receipts, the checker found no
violation, and all five audits passed. Settlement trailed commitment by 25 ms at p99.
