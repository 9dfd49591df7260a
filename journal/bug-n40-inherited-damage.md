# N40: damage that both peers had blocked a node's replacement

**Found by** an independent tester, a model, on real processes. The fix of E1 caused it.

**Symptom.** Release 0.2.0 had copied a flipped bit to a second hub, in a record that nothing read. After the upgrade, a
replaced third hub rejected both snapshots, and its log advised replacing both peers, which would lose the quorum.

**Cause.** `SnapshotDownload` rejected every file that failed verification, even if no intact copy existed.

**Fix.** A download accepts a file if the other peer's has failed at the same record, and the file changes no byte of the
node's own copy. An intact copy is therefore never replaced. The log advises a replacement only if the other peer is intact.

**A promoted survivor.** Its damage kept both replacements from refilling, so the group never served again. The promotion declares that no other copy
exists, so a node that refills from the source now accepts its damage too (`SnapshotTest.acceptsTheDamageOfAPromotedSurvivor`).

**Remaining.** By reading: a node still rejects the damaged snapshot of its only running peer, damage that differs between its
peers, and shared damage if its own copy differs. Verification stops at a file's first damaged record, so later damage in
an accepted file is found only when it is read.

**Cost.** The node downloads the file from both peers, and the damaged record stays damaged.

**Tests.** `SnapshotTest.acceptsDamageThatBothPeersHaveIfTheNodeHasNoCopy` and
`keepsAnIntactCopyAlthoughBothPeersHaveTheSameDamage`.
`rejoinsAlthoughTheOnlyRunningPeerHasADamagedSnapshot` is expected to fail. Accepting that snapshot would copy the damage
although the absent peer may be intact, as in E1, so the node still refuses it. The group would also move on, and the
intact copy could then not rejoin. If the absent peer is lost, the operator promotes the survivor.
