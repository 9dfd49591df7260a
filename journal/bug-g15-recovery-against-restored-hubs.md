# G15: restored hubs made a store refuse its own goods

- **Found:** by an independent tester. Before the resync, 20 of 30 sales that the slice covered got 409.
- **Cause:** the store began epochs whose reports the shard rejected, and could not spend its standby part in recovery.
- **Fix:** a shard's replies to a replaying store have `restored_last_directive`. A store that has applied more stays partitioned.
- **Cost and limits:** one more field in a reply. After an undetected rollback of the hubs, the store first needs one rejected epoch.
- **Test:** `RestoreOutageTest.storeSellsItsWholeSliceUntilTheResync`.
