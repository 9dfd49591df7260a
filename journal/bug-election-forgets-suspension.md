# A store's new leader refused sales that a suspended session could serve

- **Found by** a model, by reading; reproduced on real processes.
- **Symptom.** Shard 1 had no quorum. A standby sale suspended the session with shard 2, and the store's leader crashed. Its successor refused a valid
  gift card of shard 2 at once, with a final 409.
- **Cause.** Only the old leader knew of the [suspension](bug-suspension-refuses-borrowable-sales.md), so the new one allowed no borrow before the shard's first answer.
- **Fix.** A leader keeps renewing a suspended session's lease, and its followers learn that. In a chain with several shards, a new leader therefore treats each
  partitioned session with an unexpired lease as suspended.
- **Cost.** That includes a session that a borrow timeout has ended in a real cut. After an election in the rest of that lease, a sale above its
  whole slice waits up to 1 s before the same outcome.
- **Tests.** `ShardOutageTest.theNextLeaderBorrowsAfterASuspension`. The scenario passes on real processes.
