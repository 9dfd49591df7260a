# A peer's lost disk stopped a moving shard

- **Found by** an independent tester, a model: `peer_loss_stops_moving_shard.py`, now a regression test.
- **Symptom.** A peer lost its disk after a move's commit. Its replacement and the moved node each waited for two intact peers, so the shard stayed down with two whole copies.
- **Cause.** The final copy was treated like any copy, which may lack votes and entries.
- **Fix.** The retired source tells the standby whether it would vote after a restart. If so, the exact copy is trusted, and keeps the record numbers that the source has witnessed of its peers.
  The fencing is unchanged: both peers save the move table first, and a peer that has witnessed a later record of the source closes the copy's gate.
- **Cost.** One more request in the handover. The simulation does not cover moves, so only real processes test this.
- **Changed test.** `ShardMoveRunbookTest` took the closed gate's message for proof of a copy. It now requires the copy's own message, and that the gate stays open.
