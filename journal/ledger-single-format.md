# The ledger applies one format version

## Problem

Replicas of different releases shared one Raft log, so every change of a command's effect needed a gate, and the old branch stayed for ever.
A missed gate made replicas diverge (bug A1).

## Options

| Option | Cost |
|---|---|
| Keep the gates, and add version 4 | The old stock ledger stays beside the new one: about 4,000 lines by the design's estimate. |
| Stop the hubs once, and convert a snapshot that 0.3.0's own code wrote | One upgrade without rolling. |

I chose the second. A command of another version halts the node with a message that names `escrow host migrate`. `Version3Images` converts
the sessions, and refuses a snapshot with an unfinished resync or salvage, because the code that could continue it is gone. A store that never
connected, or is retired, does not count as unfinished.

Code that reads *records* of earlier releases stays: the keys of old charges, and accounts without an origin. Those are data, not gates.

## Golden data

The golden logs of versions 1 and 2 can no longer be replayed. I replayed the version 2 logs with the jars of release 0.3.0 instead, raised each
to version 3, and expired its sessions, as a migration does. The file has 600 of those snapshots, and one of a version 3 scenario, each with its
record file and 0.3.0's answers to eleven queries and to the slices of up to 20 items. It omits 16 with an unfinished repair, and any above 300 KB.
`LedgerFormatTest` requires equal answers, apart from the fields that only one version has and the table's size. It passed at its first run.

Replicas no longer need equal results for a diverged log, so `RecordRestore.is_diverged`, which put every action in doubt, went too.
