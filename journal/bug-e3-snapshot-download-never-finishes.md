# E3: a follower that needed a snapshot never rejoined

**Found by** an independent tester, a model, on real processes. The fixed timeout was found by reading.

**Symptom.** A follower with 340 MB of events and a slow disk restarted its download every 69 s. One whose disk was 70%
full filled it, and exited at each start.

**Cause.** The download copied every block that the node already had. The source received no request meanwhile, and
closed the transfer after 30 to 60 s. Besides, 16 blocks of 256 KiB were requested at once with a timeout of 5 s.

**Fix.** A state file that the node has in full is synced and stays in place. The client sends a keepalive request
every 10 s, in a form that servers of every release accept. `SnapshotSource` adapts the window and the timeouts to the
link.

**Remaining.** A shard's single record file is still copied when it lacks a tail. That no longer times out, but needs the space.

**Cost.** A download starts with one block in flight. After a long outage of both peers, a repair may wait up to 40 s for
a manifest request to time out.

**Tests.** `SnapshotTest.doesNotCopyAFileThatTheNodeHasInFull` and
`finishesATransferWhoseBlocksEachTakeLongerThanTheInitialTimeout`.
