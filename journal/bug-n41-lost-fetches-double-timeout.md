# N41: lost fetches delay the history after a flapping link

**Found by** an independent tester of the fixes, a model. H2's fix caused it. **Open.**

**How it showed.** After two minutes of resets on a link of 0.5 Mbit/s, a hub got its missing block 70 s after the heal. On 0.2.0
that took 1 s. This was one run on real processes; the test below repeats it in the simulator.

**Cause.** A fetch's timeout doubles whenever it expires, also if a reset lost the fetch, and nothing ends the wait at the heal.

**Attempt.** `Downloader` listened for disconnects, and `FetchWindow` then failed its open fetches without doubling their
timeouts. The test still failed, probably because the simulator reports no disconnect for a reset. The change was not tried on real
processes, and was not kept. H2's fix stays, because without it a hub on a slow link never catches up.

**Test.** `ArchiveReplicationTest.fetchesThatResetsLostDoNotDelayTheTransferAfterTheHeal`, which is expected to fail.
