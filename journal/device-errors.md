# Unreadable sectors and failed fsyncs

## An unreadable sector

Every reader repaired a failed checksum, but EIO from a read of the Raft log stopped the node at each start.

| Option | Result |
|---|---|
| `LocalDisk` returns invalid bytes, so that checksums fail | Rejected. A snapshot computes the first checksum of new state-file bytes by reading them, and would spread them to peers |
| A distinct exception, which each reader treats as corruption | Chosen |

A repair used to patch the damaged state file in place. A write need not repair a sector, so it now copies the intact blocks to a new
file. That needs space for a second copy of the state files, as any snapshot install does.

## A second fsync

After a failed fsync, Linux may mark the pages clean. The restarted node read its last record from the page cache, synced without
an error, and acknowledged a record that the disk lacked. With that behaviour in the simulated disk, a later power loss dropped
the record.

| Option | Result |
|---|---|
| Record the failure in a file before exiting | Rejected. That write goes to the same failing disk |
| Read with `O_DIRECT` at the start | Rejected. Not every file system supports it |
| Write the bytes again before the fsync | Chosen. They are the same bytes, so a torn write is harmless |

Only the last frame of a log segment can be affected. The archive's journal and a resumed snapshot download had the same fault.
The allowance table is left as it is, because it fetches lost pages again.
