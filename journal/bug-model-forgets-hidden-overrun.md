# The simulation's model forgot an overrun that a mistyped count hid

- **Found by** fault seed 1367 at commit b5fd4f3f, which a model ran. It is no regression: the directed test fails at 4f1e7af5 too.
- **Symptom.** P2: an item was oversold by 3, above the bound 2.
- **Cause.** A bug of the model. A cut-off store sold its slice of 5 after a count had emptied the balance, and counted 3. That count's
  gain ended the deficit, so `KeyModel` dropped the slice from its bound. In a later cut, the store corrected the count to 0. The hubs
  restored the overrun, as [docs/stock.md](../docs/stock.md#mistyped-counts) says, and a sale was checked while the claim awaited a
  recall. The model also missed a debt that was compensated, and repaid by a released gain, in one command.
- **Fix.** The model keeps the part of a settled cut's slices that counts' gains covered. A count that takes the balance below 0 returns
  it to the bound, by at most what it removed and what the balance lacks beyond the debt. A deferred check verifies for each use that a
  correction revealed that much. A released gain may repay its own command's compensations. The product is unchanged.
- **Test.** `RevealedOverrunTest`, which also shows that the model rejects one unit above the new bound.
- **Review** by a model that did not write the change. The old checks were wrong: the revealed units were sold within a cut-off store's slice, as P2
  allows, and P5 forbids a second compensation of a debt that a released gain repaid. The added term covers only a shortfall that the ledger already has,
  but it is an upper bound: it counts whole slices and true gains, and the deferred check shows only that a correction could have revealed that much.
  The verdict relies on the rule for [mistyped counts](../docs/stock.md#mistyped-counts), a newer exception to the promise that a count lowers no balance below 0.
