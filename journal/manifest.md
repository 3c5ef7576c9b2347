# The manifest, and the disk behind a trait

## The problem

A node inferred what it stores from the files that were visible. An archived segment was a symbolic link, and a dangling link could mean a lost file, an unmounted volume
or a restore in progress. The node guessed from neighboring files and marker files, and an index rebuild made the guess permanent. Eight known issues of 0.5.0 concerned archives,
rebuilds and repairs. Two attempts to [rebuild a second time](bugs/bug-restored-file-ignored-after-rebuild.md) had caused six further bugs. All of it could be tested only with real files, and never at a chosen crash point.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does a store reach its disk? | A type parameter would spread into every crate. A second argument would change about 100 calls | A `DiskPath` pairs a path with a trait object, and plain paths convert to it. An append costs one virtual call |
| A volume is mounted under a running node | A periodic comparison of inodes leaves a window for writes. Descriptors alone keep the node voting in the hidden directory | Every call is relative to a pinned descriptor, every sync compares the inode afterwards, and a thread checks the idle directories |
| One manifest, or one per store? | With three, a recovery would not be atomic | One |
| When is a new segment committed? | At its creation, which adds two syncs and a lock that a paused `archive` can hold. Or in advance, which makes "not created yet" look like "lost" | With the next checkpoint. A start adopts unlisted local files, with the code that imports old releases |
| How is a damaged copy repaired? | A snapshot record needs its own format and has a size limit | Every edit sets a value, so a rewritten copy restates the state under later sequence numbers, and agrees with the other copy at every crash point |
| What shows that an archive is mounted? | Any rule about the copies fails on the first run, and for a copied node | An identity file that only `--init` writes. That costs users one option, once |
| A file returns after a rebuild | Another rebuild had failed twice | The index stays in service, and a thread adds the entries that it lacks from the segments that the manifest lists as unindexed |
| How does a recovery set data aside? | Moving or rewriting files takes many steps, and a rebuild would find the old batches again | A segment number and a height per store, which every reader and every rebuild applies |
| Who selects a quarantined batch? | Making it pending lets a validator acknowledge it and resume its lane from it | Only assembly, by the digest in a finalized header |
| Are snapshots and index runs listed? | They name their heights, verify themselves, and have one location | Not until they can have a second one. Nothing would read the entries |

The rebuild used to follow parent digests across an absent header. That is deleted: a lane may change its branch at a block boundary, so the walk could select a fork.

The change removed five modules of link handling and one thread, but the crate grew, since the manifest, the quarantine and the disk trait are new.

## What failed

- The crash test of `archive` found a loss: a run was killed after it created a parent directory, the next run saw that directory and did not sync it, and a power loss took the whole archive. All ancestors are synced now.
- Damage to the last commit in both copies passed for a torn tail. A crash tears at most one copy, so two damaged tails are an error now.
- The first version could not start by state transfer, since the archive check opened the store of results too early. The tests of state transfer were run only after that had landed.
- A wrong guess: that two local copies are enough. A model that wrote none of the code deleted `manifest/` on a node without peers, and no command could reach the intact archive again. `archive` now keeps a backup there.
  Its name is stored outside the manifest, or else a node that has lost the manifest could not tell its backup from those of other nodes.

## A bad first page

A segment's marker was known only from its first page. With that page bad, a rebuild dropped all 10 records of a test segment, of which 6 were intact. With a stale page of another
segment there, it indexed that segment's records instead. The scan verified only payloads, so nothing reported a damaged header before the rebuild.

| Source of the marker | Verdict |
|---|---|
| The first or the most frequent marker among the records | Rejected: a payload can embed any number of well-formed records |
| A second header at the end of the file | Rejected: it changes the format, and the active segment has no end |
| The commit that lists the segment | Rejected: that commit waits for a checkpoint, and the newest batches are the likeliest to be a last copy |
| One seed per store | Rejected: a restored disk would reuse markers together with segment numbers |
| One seed per start, and explicit entries for other segments | Chosen. No append waits for the manifest, and each start adds one commit per store |

The scan now compares the framing with what the index and the marker imply, and overwrites it. Treating such a record as corrupt would have reused the repair from peers, but would have made an intact
last copy unreadable. A marker has no checksum in a record, so the scan uses one only if two sources agree on it. The cost to the scan, about one more 4 KiB read per segment, was not measured.

The write-ahead log is not in the manifest, since its thread shares no file with the others. Storing each rewrite's marker would add two syncs to a rewrite, which votes wait for.
So a rewrite increments the marker, and `wal/base-marker` is replaced once in 1,024 rewrites. A scan takes the highest marker of that range that an intact record has.

Two cases remained. A rebuild skipped a record whose own framing was damaged. And if the manifest, the first page and the index were all lost, nothing proved where a record starts.
Each segment now has a *record table*, a second file with the marker, offset, length and checksum of each record, which is synced before the index. A footer in the segment was rejected again:
the active segment has none, and with a bad first page nothing tells a footer from a client's bytes at the end of an older release's segment. Accepting a header whose marker is nearly right
would have covered neither a damaged checksum nor a zeroed header.

A segment of an earlier release has no table, so a rebuild still skipped its records with damaged framing. Writing all tables from the index at the first start would delay an upgrade by minutes per day of log,
and would not help a node whose index is already lost. Three changes close the case instead:

- After an intact record, the next marker shows a record's size. If the payload has the header's checksum and half of the marker is intact, the record is used. The write-ahead log is exempt, since its markers resemble each other.
- The scan adds every record that a table lacks, so after one pass an old segment is as safe as a new one.
- Until then, a damaged checksum cannot be told from a damaged payload. That record is reported as damaged and fetched. Before, a header or a result merely counted as absent.

## A lost manifest after a recovery

The stores forgot their recoveries: in a test, they had the abandoned headers 9 to 12 as finalized again, above the kept block 8. A starting node applies `recovery-decision` again, which
hides those. But it derives a new kept block, which is higher if the agreed header has been stored since, and abandoned records below that would be in use. That follows from the code, and was not reproduced on a node.
A flag that only refuses the start would have made a last copy unusable. So a recovery writes a backup of the manifest outside `manifest/`, and its name has the recovery's number, which costs an ordinary
opening one `stat`. A node that loses that file together with both copies has only `recovery-decision`.

The first version reported a restored recovery as committed, so the node no longer applied the decision again. After an old copy was restored over `data/`, it would have trusted the write-ahead
log of the abandoned chain. A restored recovery now supplies its cuts only.

## Measurements

`group_commit DIRECTORY 77`, release builds of 0.5.0 and of this change in alternation, three runs each. The machine, a 32-core Intel Xeon, had a load average of about 50, so only large differences would show. None did.

| | 0.5.0 | With the trait and the manifest |
|---|---|---|
| tmpfs: group commit p50, µs | 428, 404, 395 | 410, 391, 384 |
| tmpfs: p99, ms | 0.79, 0.65, 2.40 | 0.71, 0.70, 1.90 |
| tmpfs: old reads, MB/s | 1,974, 2,244, 2,155 | 2,617, 2,389, 2,259 |
| ext4: group commit p50, ms | 3.13, 3.66, 3.73 | 3.72, 2.97, 2.83 |
| ext4: p99, ms | 9.5, 10.7, 17.7 | 13.8, 10.0, 10.9 |
| ext4: old reads, MB/s | 459, 515, 512 | 533, 532, 462 |
| ext4: reopening, ms | 164, 131, 135 | 148, 144, 134 |

That program pins no directory. Pinning adds a `stat` and an `fstat` to each sync, which was not measured.

`large_manifest` on tmpfs, one run: 1,000 links are imported in 10 ms. 100,000 links, two days at the full rate, take 1.1 s, and give 10.6 MB per copy, which opens in 96 ms.
Each open store keeps the state in memory, so a log of years needs larger segments, and old entries that move to the archive.

## Tests

The command `archive` has since been [deleted](tiering.md#the-archive-command-is-deleted), and with it `large_manifest` and the tests of its writes.

`crates/storage/tests/storage` crashes appends, the import, archiving, the repair of the manifest and a recovery at every write, by a kill and by three power losses.

The tests of links and markers are deleted with those. Reproductions that run `archive` without `--init`, or that look for links, are outdated:

| Reproduction | Test of its invariant |
|---|---|
| `archive-fails-on-full-disk` | `a_commit_on_a_full_disk_takes_the_space_of_the_reserve` |
| `archive-shared-destination-truncates` | `concurrent_copies_of_equal_segments_are_complete` |
| `index-rebuild-drops-archive` | `rebuild_of_an_index_waits_for_the_archive`, `files_that_are_restored_after_a_rebuild_are_indexed_without_a_restart` |
| `add-member-archive-halt` | `added_lanes_need_no_rebuild` |
| `detach_race` | `a_thread_whose_handle_is_dropped_is_joined_by_a_later_spawn`, `only_spawn_thread_creates_a_join_handle` |
