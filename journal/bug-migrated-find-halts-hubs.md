# An open find of 0.4.0 halted every migrated hub

**Found by** a tester (a model), with random stock histories on 0.4.0 and an upgrade.

**How it showed.** The migration and the audit passed. The item's next merge halted all three nodes of its shard, also after each restart, at the invariant
`balance = stock records + unlocated - reserved`.

**Cause.** The first [fix of restored finds](bug-sale-restores-cancelled-find.md) changed the formula of the balance, and a version-4 snapshot has the old result.
None of the 168 golden snapshots has an item for which they differ.

**Fix.** The formula is that of 0.4.0 again, with one more sum, which is 0 in a version-4 snapshot. Loading one also checks the invariant for every item,
so a conversion that breaks it fails in `--save-positions`, before any node has changed.

My first fix recomputed those balances at the migration, with a feed entry. It ended the halt, but showed 15 of 20 real units until the finder's count. The
reserve could have held the difference, but would have kept it when a count closes the find, and so have created stock.

**Test.** The item `tea` of `Version4UpgradeTest`.

**Cost.** None.
