# E2: a hub from an old copy was ready without the archive

**Found by** an independent tester, a model, on real processes.

**Symptom.** Replacing the hubs one at a time, two of them from old copies, lost 4,000 of 4,000 sales from the history.
`host promote` accepted a node with none of its archive.

**Cause.** Only an unformatted disk got the marker `archive-refilling`.

**Fix.** The marker is written whenever the rejoin gate is not open: for an empty disk, a copy, a damaged log, a fork, and a
rollback that a peer reveals after the start. Two related holes were found by reading. A peer whose answers the transfer
delayed past the timeout no longer counted, so its last positions are now remembered. Two empty replacements of lost
peers ended the refill, so the node now needs a quorum.

**Cost.** A copied hub directory that was started before `host promote` needs `--accept-incomplete-archive`, even if its
archive is complete.

**Test.** `ArchiveRefillTest.hubNodeFromAnOldCopyIsNotReadyUntilItHasTheArchive`.
