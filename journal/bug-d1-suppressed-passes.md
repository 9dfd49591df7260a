# D1: a cut-off store refused its own goods

- **Found by** an independent tester, a model.
- **Symptom.** After a repair, an unused prefetch elsewhere, a count during a block, or a delivery elsewhere during its cut, a
  store's slice stayed below its stock record. After a resync it refused 20 of 20 items in its next cut.
- **Cause.** A pass skips partitioned stores and blocked items, and waits for a borrower's sale. Nothing requested it again.
- **Fix.** From format version 3, each cause requests the pass when it ends.
  - A fence requests one for each located item at which the store is low. It also does so if the item's last plan left any store
    below its record (`OWN_GOODS_UNCOVERED`), because the returning store may hold the surplus.
  - Unblocking requests one.
  - A granted borrow gets a hold of 1.5 s, whose expiry requests one unless a sale has.
  - A repair also has the next fence refill the store's slices of accounts.
- **Rejected.** A pass right after the grant would recall the units before their sale. A periodic scan would never let a shard idle.
- **Cost.** Each fence reads the row of every item of the shard, and the store's cell of each located one. With 1,800 stores, that is
  [two fifths of a storm's merge](version-3-cost.md#one-shard-of-1800-emulated-stores). A sale that follows its last prefetch by more than 1.5 s may borrow again.
- **Test.** `RandomScheduleTest.checkOwnGoods`, in every schedule, and in new ones with blocks, repairs and unused borrows;
  `PointsTest.aRepairedHomeStoreGetsItsSliceAgain`.
