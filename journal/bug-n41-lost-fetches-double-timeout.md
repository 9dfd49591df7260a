# N41: lost fetches delay the history after a flapping link

**Found by** an independent tester of the fixes, a model. H2's fix caused it.

**How it showed.** After two minutes of resets on a link of 0.5 Mbit/s, a hub got its missing block 70 s after the heal. On 0.2.0
that took 1 s. This was one run on real processes; the test below repeats it in the simulator.

**Cause.** A fetch's timeout doubles whenever it expires, also if a reset lost the fetch, and nothing ends the wait at the heal.

**Attempt.** `Downloader` listened for disconnects, and `FetchWindow` then failed its open fetches without doubling their
timeouts. The test still failed, probably because the simulator reports no disconnect for a reset. The change was not tried on real
processes, and was not kept. H2's fix stays, because without it a hub on a slow link never catches up.

**Fix.** `Rpc.callWithProbes` sends a small request every 5 s while a call waits. Both share one ordered queue, so an answered probe
shows that the call was lost. It then fails at once, and its timeout does not double. Snapshot blocks had the same defect, and
use the same call. Their timeout is now at most 10 minutes.

**Cost.** A source reads the block again for each probe. A snapshot block that its source needs over 5 s to read is requested again.

**Tests.** `ArchiveReplicationTest.fetchesThatResetsLostDoNotDelayTheTransferAfterTheHeal` and
`SnapshotTest.lostBlocksDoNotDelayTheTransferAfterTheHeal`.
