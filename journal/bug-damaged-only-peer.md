# A node did not rejoin from its only running peer's damaged snapshot

- **Found by** a model that read the fix of [N40](bug-n40-inherited-damage.md).
- **Symptom.** Release 0.2.0 had written a manifest over a flipped bit. A node that needed that snapshot rejected it while its other peer was down, so
  the group had no quorum. It also rejected two snapshots with different damage.
- **Cause.** Accepting the damage was unsafe: the group would move on, and the absent node, whose copy may be the only intact one, would then
  reject both peers.
- **Fix.** That node now repairs a downloaded file with its own page, and records the new block checksum. Its peers fetch that copy once they read the
  damaged record. A node may therefore accept damage that it has rejected before, since the other peer had at least 30 s to send an intact file.
  It still never changes a byte of its own copy for a file that fails verification.
- **Cost.** Two nodes hold the damaged record until it is read. With a peer down, the node rejoins after 60 to 100 s of simulated time.
- **Open.** A node rejects a damaged file if its own copy is damaged too, or differs in more than one page. Replicas of 0.2.0 may have diverged, and a
  mixture of their records would pass every checksum. `SnapshotTest.rejoinsAlthoughItsOwnCopyAndBothPeersAreDamaged` is expected to fail.
- **Tests.** In `SnapshotTest`: `rejoinsAlthoughTheOnlyRunningPeerHasADamagedSnapshot`, `rejoinsAlthoughItsPeersHaveDifferentDamage` and
  `theOnlyIntactCopyRejoinsAndRepairsThePeersThatSharedDamageInItsAbsence`.
