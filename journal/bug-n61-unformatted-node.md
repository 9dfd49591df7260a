# N61: an unformatted node blocks a new store

- **Found by** an independent tester, a model.
- **Symptom.** Two formatted nodes and an empty one elect no leader.
- **Cause.** Since b558c4a1, `RejoinGate.leaveClosedState` needs no lost log, or two intact peers. That fix stays, because without it
  acknowledged sales are lost.
- **Fix.** None has been tried.
- **Test.** `unformatted_node_blocks_new_store.py`, which is expected to fail.
