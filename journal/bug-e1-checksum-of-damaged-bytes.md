# E1: one flipped bit replaced both intact copies

**Found by** an independent tester, a model, on real processes.

**Symptom.** A bit flipped in a leader's event file or record file, after that node's last snapshot. Each follower that
later needed a snapshot replaced its intact copy with the damaged one, and the first read of the record stopped the
group. A follower that read the record during the install reinstalled the same snapshot 3,967 times in 45 s.

**Cause.** `Blocks.extendDescription` computed a snapshot's block checksums from the disk, so they included the damage. A
download trusted the manifest, and every repair started with the same peer.

**Fix.** A state machine supplies a `StateFileVerifier`, which checks the checksums that it wrote with each record. A
snapshot runs it over the bytes since the last snapshot, after computing the block checksums, and a failure starts the
usual repair. A download runs it over each file that it assembled, which also rejects a manifest that 0.2.0 wrote over
damage; the node then asks its other peer. Repairs alternate between the peers across installs.

**Rejected.** Checksums computed while writing would not protect against manifests of 0.2.0. Verifying old manifests at
each start would stop a group whose three copies share damage in a record that nothing reads.

**Cost.** New bytes, and each downloaded file, are read once more in the background. Not measured. No format changes.

**Tests.** `SnapshotTest.repairsABitThatFlippedBeforeTheSnapshotWasWritten` and
`fetchesTheOtherPeersSnapshotIfTheLeadersHidesDamage`; the verifiers in `EventLogTest` and `RecordFileTest`.
