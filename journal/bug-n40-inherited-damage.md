# N40: damage that both peers had blocked a node's replacement

**Found by** an independent tester, a model, on real processes. The fix of E1 caused it.

**Symptom.** Release 0.2.0 had copied a flipped bit to a second hub, in a record that nothing read. After the upgrade, a
replaced third hub rejected both snapshots, and its log advised replacing both peers, which would lose the quorum.

**Cause.** `SnapshotDownload` rejected every file that failed verification, even if no intact copy existed.

**Fix.** A download accepts a file if the other peer's has failed at the same record, and the file changes no byte of the
node's own copy. An intact copy is therefore never replaced. The log advises a replacement only if the other peer is intact.

**A promoted survivor.** Its damage kept both replacements from refilling, so the group never served again. The promotion declares that no other copy
exists, so a node that refills from the source now accepts its damage too (`SnapshotTest.acceptsTheDamageOfAPromotedSurvivor`).

**Remaining.** By reading: verification stops at a file's first damaged record, so later damage in
an accepted file is found only when it is read.

**Cost.** The node downloads the file from both peers, and the damaged record stays damaged.

**Tests.** `SnapshotTest.acceptsDamageThatBothPeersHaveIfTheNodeHasNoCopy` and
`keepsAnIntactCopyAlthoughBothPeersHaveTheSameDamage`.
A damaged snapshot of the only running peer is [a separate bug](bug-damaged-only-peer.md).
