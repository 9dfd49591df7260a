# K6: stores kept lost allowances after some shards were promoted

- **Found by** reading the runbook, which needed an easily forgotten `host trust` for the healthy shards.
- **Symptom.** After the resync, a store had a roaming allowance for points that the ledger had lost.
- **Cause.** Each hub node mirrors every shard's allowances. `host trust` and `host promote` delete the copies of their own nodes only, so
  a restarted store fetched the lost ledger's pages again from a node of a healthy shard.
- **Fix.** Before the first salvage since a restore pauses the tills, it has every hub node delete its mirrors, with `DELETE /v1/allowance-mirrors`.
- **Cost.** Such a salvage needs every hub node, and each fetches the other shards' tables again.
- **Test.** `PendingResyncTest.storesForgetTheLostAllowancesOfTheOnlyRestoredShard`.
