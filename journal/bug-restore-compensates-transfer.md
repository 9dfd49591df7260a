# A restore compensated a transfer

**In a cut.** A tester (a model) saw a backorder at a store that had only transferred goods, in a cut that spanned a restore. `restore_compensates_transfer_in_cut.py` failed at `55e1d093`,
and passes at `4733d7a2`. By reading, [keeping the totals of every missing store](bug-restore-backorders-connected-sale.md) fixed it. That was not bisected.

**While connected.** A reviewer (a model) found by reading that a restored backlog counted the uncovered units of a [transfer of sold goods](bug-transfer-of-sold-goods-is-refused.md) as a cut's sales.
`RestoredBacklogSums` now counts an item's overdraft as spent. `RestoredBacklogSumsTest.theUncoveredUnitsOfAConnectedTransferAreNoSalesOfACut` shows it. It was not run on real processes.
