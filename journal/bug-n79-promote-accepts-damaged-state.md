# N79: `host promote` accepts a survivor that cannot serve

- **Found by** an independent tester, a model. **Open.** No fix was attempted.
- **Symptom.** A bit flips in a store node's event file after its last snapshot, and the other two disks are lost. `host promote`
  exits with 0. The survivor then fails a block checksum, and waits for a peer's state, while the empty peers wait for it. Tills get
  503 `no_quorum`. It was not tried on a shard.
- **Cause.** `promoteDisk` checks only the Raft log, and not the snapshot's files.
- **Avoidance.** In the tester's run, `store rebuild --discard-data --from` a copy of the survivor recovered 156 of 156 sales. It
  exited with 1, and named the damage.
- **Test.** `known_issues/promote_accepts_damaged_state.py`, expected to fail.
