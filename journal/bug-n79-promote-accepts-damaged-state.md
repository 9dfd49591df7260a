# N79: `host promote` accepted a survivor that could not serve

- **Found by** an independent tester, a model.
- **Symptom.** A bit flipped in a store node's event file after its last snapshot, and the other two disks were lost. `host promote`
  exited with 0. The survivor then failed a block checksum, and waited for a peer's state, while the empty peers waited for it. Tills got
  503 `no_quorum`.
- **Cause.** `promoteDisk` checked only the Raft log, and not the snapshot's files.
- **Fix.** The command verifies every block of each node's snapshot before it promotes any node, and names the repair that remains. A refusal
  no longer marks a hub as restored. State files that the node had quarantined are moved back first, so a survivor whose damage follows its
  snapshot is promoted, and its replay repairs it.
- **Cost.** The command reads each snapshot twice.
- **Tests.** `SurvivingDiskTest.refusesToPromoteADamagedOrMissingSnapshotFile`, `promotesASurvivorThatHasQuarantinedDamageAfterItsSnapshot`, and
  `regressions/promote_accepts_damaged_state.py`. None damages a shard's disk.
