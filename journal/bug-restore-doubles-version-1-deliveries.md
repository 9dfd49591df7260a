# A restore doubled the deliveries that a store took on release 0.1.0

- **Found by** an independent tester, a model.
- **Symptom.** After the hubs' backup, a store on 0.1.0 received 50 units, was upgraded, and had its stock of 150 imported. After a restore and the
  repeated import, the balance was 200. The audit passed.
- **Cause.** An operation of format version 1 changes unlocated stock, but the history does not show its version, so the resync booked it in the
  stock record. The repeated row also met 50 fewer unlocated units than the original, and created them.
- **Fix.** The resync gives the shards the position of the store's last such operation. One that a shard merges marks its item, so that stores keep the
  decisions on that item's rows.
- **Cost.** Those decisions, for seven days after the first stock import of an upgraded chain.
- **A second restore** salvages those operations at new positions, so they changed the record again, and left `unlocated` at -50. A model found that by
  reading. The resync now also gives the shards the latest time of such an operation, which identifies a salvaged one that lacks the mark of version 3.
- **Limit,** by reading. An operation of version 2 is taken for one of version 1 if the store's clock was set back across that upgrade.
- **Test.** `UpgradedStoreRestoreTest`.
