# A node does not rejoin from its only running peer's damaged snapshot

- **Found by** a model that read the fix of [N40](bug-n40-inherited-damage.md). **Fixed** where an intact page exists on a running node.
- **Symptom.** Release 0.2.0 has written a manifest over a flipped bit. A node that needs that snapshot rejects it while its other peer is down, so
  the group has no quorum until that peer returns. It also rejects two snapshots with different damage.
- **Cause.** Accepting the damage is unsafe: the group would move on without the only intact copy.
- **Attempt, reverted.** A node accepted damage that it had rejected before, and a node with an intact copy repaired its download with its own page.
  An independent tester, a model, then voided the damaged sale on real processes while the intact node was down. In 2 of 4 runs both running
  nodes applied the void, and the store still answered 503 at the end of the test, 130 s after the intact node's return. By reading, both were
  quarantined and asked for a snapshot later than the intact node's, and without a leader that node downloaded nothing to repair. A permanent
  outage is worse than a wait for the peer.
- **Fix.** Only the safe half of that attempt: `PageRepair` combines the download with the node's own copy, or with the last rejected download. It tries each
  combination of up to 6 differing pages, and accepts one only if the file's own checksums pass. A node still waits for a stopped peer that has the only intact copy.
- **Tests.** In `SnapshotTest`: `rejoinsAlthoughTheOnlyRunningPeerHasADamagedSnapshot`, unchanged; `combinesTwoSnapshotsThatAreDamagedInDifferentPages`;
  `waitsForThePeerWithTheOnlyIntactCopy`.
