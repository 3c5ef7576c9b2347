# Telling damage from a torn tail in the write-ahead log

A validator whose log has lost a synced record must start as after a lost disk, or [it can fork the chain](bugs/bug-wal-bit-flip-forks-the-chain.md).
One whose log has only a torn tail must not: after a common power loss, a majority would count as lost, and the network would need a recovery.
Release 0.6.0 must also still open the log, and it refuses a record that it cannot decode.

## Options

| Option | Why not |
|---|---|
| Every gap before an intact record is damage | A power loss keeps any subset of the unsynced sectors. `power_loss_at_any_step_is_no_loss_of_data` asserts that it meets such gaps. It also misses the last record and a truncation |
| A bad record without a zeroed sector is damage | It misses a zeroed page, and a file system that exposes stale blocks would cause false losses |
| Each record states the synced size | It needs a new format, or a record that 0.6.0 takes for another. It misses a zeroed last page and a truncation |
| A trailer in the preallocated space | One more page in every sync, and a truncation removes it |
| A second file, synced with each group | It doubles the syncs, and a lock follows its header's sync after one message delay |
| **A second file, written after each sync and synced twice a second** | Chosen |

## The rule

`wal/watermark` has the segment's marker and its synced size. It is written after the sync that it describes, so it never overstates, and no crash makes an intact log count as lost.

- A gap or an end below that size is damage, and so is a segment with an earlier marker.
- Without a watermark for the segment, as in a log of 0.6.0, every gap before an intact record is damage. A new segment therefore gets a durable watermark before its first append.
  A log of 0.6.0 with a gap from a power loss costs one start as after a lost disk, at the upgrade.
- A log with gaps is rewritten when it is opened, or a later watermark would pass a gap of a torn tail.
- `DataLost` is added inside `Wal::open`, in the rewrite that removes the damage. Commands open the log too, and the first to do so would otherwise erase the evidence.
  That makes `storage` depend on `consensus`, for one record.

## What stays undetected

Damage to the records of the last 0.6 s before a power loss. A kill loses nothing, since the watermark is in the page cache. No design with one sync per group can detect damage to the last group,
and the effect is that of a slightly old disk, which C7 handles as one of the f faults. The expected failure is `damage_to_a_record_that_was_synced_just_before_a_power_loss_is_a_loss_of_data`.

Comparing the log with the block store was suggested, and proves nothing: catch-up and suspensions put the store ahead of an intact log.
