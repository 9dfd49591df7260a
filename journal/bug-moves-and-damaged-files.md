# Three faults around moves and shared processes

**Found by** a tester (a model). None lost data.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a move, the runbook's next export installed the old node on its old host again, and a later move there failed on its ports | The export directory kept the files of a node that had left | An export deletes them, unless the directory has that node's data | `MoveFilesTest.anExportDeletesTheFilesOfANodeThatHasLeftTheHost` |
| A flipped bit in `learned-moves.json` stopped a node at each start. One in an address would have been believed. | The file had no checksum, and no error was tolerated | It has a checksum. A damaged one is ignored, and peers send the table again. | `MoveFilesTest.noFlippedBitOfTheLearnedTableIsBelievedOrStopsANode` |
| One damaged `node.json` kept every shard of a shared process down | The process read all of them outside the isolation | It takes each node's id from its directory | `damaged_config_stops_shared_process.py` |

A hub node that has itself moved, and whose exported table precedes that move, cannot ignore the learned one: it would start as a standby, and copy its
predecessor's old data. It refuses to start, and asks for a new export.
