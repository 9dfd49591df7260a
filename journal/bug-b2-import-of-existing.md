# B2: an import added to items and accounts that existed

**Found by** an independent tester, a model.

**How it showed.** Importing the chain's own export doubled the points of an account that a till had signed up (240 for
120) and the stock of an item that `PUT` had created (80 for 40). A row also turned a stocked item's pieces into grams.

**Cause.** `Accounts.importAccounts` and `ItemCommands.importItems` skipped only what an earlier row had created.

**Fix.** An account is skipped if it is registered. An item is skipped once the ledger has recorded any quantity of it.
An item that has had none still takes its first row, which a restore relies on.

**Cost and limits.** Format version 3. The ledger cannot see a cut-off store's first delivery, so until that is merged,
a row can still choose the unit of an item that was created without one.

**Test.** `RepeatedImportTest`.

**Changed test.** The simulation's `ConvergenceCheck` expected a row's points on top of an accepted signup. It now
expects the row to be skipped.
