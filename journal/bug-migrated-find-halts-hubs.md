# An open find of 0.4.0 halted every migrated hub

**Found by** a tester (a model), with random stock histories on 0.4.0 and an upgrade.

**How it showed.** The migration and the audit passed. The item's next merge halted all three nodes of its shard, also after each restart, at the invariant
`balance = stock records + unlocated - reserved`.

**Cause.** The [new rule for open finds](bug-sale-restores-cancelled-find.md) changed the formula of the balance, and a version-4 snapshot has the old result.
None of the 168 golden snapshots has an item for which they differ.

**Fix.** Loading such a snapshot recomputes those balances, with a feed entry, and checks the invariant for every item. A conversion that breaks it now fails
in `--save-positions`, before any node has changed.

I looked for a way to keep the old balance. The reserve could hold the difference, but would keep it when a count closes the find, and so create stock. Making
the find final would contradict the store, which still closes it.

**Test.** The item `tea` of `Version4UpgradeTest`.

**Cost.** The upgrade can lower the balance of an item with an open find, to what a chain of this release would show, until the finder counts it.
