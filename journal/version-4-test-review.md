# Review of the tests that format version 4 changed

This is a model's review of `148166bd..e6efbb4c`. The model wrote none of that code. It read the diffs and ran no test.
Later commits may have fixed a finding.

A script compared the Java test methods by name: 221 of 1,790 are gone, and 322 are new, so a renamed method counts as both.
Expected failures fell from 68 to 14. Every changed method body and the diffs of the changed Python scenarios were read. The deleted
methods were judged by name, and about 40 by their bodies. Fixtures and the simulation's model were only sampled, and the history checker was not reviewed.

## Regressions from 0.3.0

| Case | What the tests do | Verdict |
|---|---|---|
| Sell 24 of 18 in a cut, count 2, heal, and correct to 0 | A renamed `CountCorrectionTest` case expects 4 compensated units, where it expected 6. `ReportSplitTest` exempts corrections. | **Hidden.** Two oversold units get no compensation (P5). A plain count of 0 gets 6, so nothing shows it to be impossible. docs/stock.md says that a correction restores any debt. |
| Hubs without a repository are reverted without `host trust` | Three tests of the stores revealing that are deleted. `undetected_rollback_repeats_charge.py` passes because a cluster now has a repository. | **Hidden.** A pending charge is sent again even while stores are connected (P4). The limit's row left docs/guarantees.md. |
| An old copy precedes a retired store's salvage, or a prune | The tests now restore from the repository. | **Hidden.** 0.3.0 reported the first, and delayed deletion for the second. Neither is tested without a repository. |
| A loss beyond the balance uses up a later delivery | The tests expect a `shortfall`. | Required by the design, and documented. See the argument below. |
| An exact repair by an adjustment is applied twice | The tests reverse the adjustment. | Required by the design, and documented. |
| Operations that were archived but not reported die with the store's disks | The tests give the salvage a disk. | Required by the rule that uploads follow the merge. docs/guarantees.md says so. |
| A restore from a copy of 0.1.0 repeats feed entries | Its scenario moved to `known_issues`. | Declared. |

## Deleted tests

| Group | Verdict |
|---|---|
| `ForkedRangeTest`, `PageEvidenceTest`, `ReportedTermsTest`, `ReportCursorTest`, `SalvageChecksTest`, uncertain operations | The mechanism is gone. `DestroyedBranchTest` asserts the balances. |
| Hubs of versions 1 and 2, `OlderLeaderTest`, `EarlierReleaseSalvageTest`, version 1 pages, and four scenarios of old releases or diverged hubs | The mechanism is gone. `ReleaseUpgradeTest`, `HubMigrationTest` and `LedgerFormatTest` cover the migration. |
| `MixedReleaseTest` | Its versions are gone. Only `GroupFormatVersionTest` covers a group of mixed versions, so the next rolling hub upgrade needs new tests. |
| `uncertain_adjustment`, clamped and deferred cancellations, feed ids of counts, `RestoredDebtModelTest` | The mechanism is gone. |
| `ResyncTest`, `PendingResyncTest`, `ResyncedCountTest`, `StockKnownIssuesTest` | Ported. `RestoredCountTest` still restores old copies. It compares the balance plus the reserve, so it cannot see a lost reserve. |
| `RestoreKnownIssuesTest`, and the scenarios of repeated imports and adjustments | Ported to the repository, which loses no write. They no longer show that repeating a *lost* write is right, which the runbook for old copies still requires. |
| `ArchiveForkTest`'s repairs, `MissingPositionsTest`, `hub_move_clears_uncertain_items.py` | The mechanism is gone. The first two are limits in docs/recovery.md. |
| A clock jump within the one-hour rule | **Coverage lost.** `CountTime` implements it, and no test moves the clock between two counts without `corrects`. |
| The literal idempotency key and feed id of a charge from before the upgrade | **Coverage lost.** A changed derivation would pay a supplier twice, and no test pins it. |
| `RepeatedImportTest.anItemWithQuantitiesKeepsItsStockAndItsUnit` | **Coverage reduced.** It tested no restore. `HubApiTest` covers only an item without quantities. |

## Changed expectations

| Change | Required? | As strict? |
|---|---|---|
| A loss goes below zero; a cancelled find lowers `unlocated`; a correction lowers the peak; `WaitingDecreaseTest`'s 2 compensations | Yes | Yes: exact values |
| A request without an outcome needs a confirmation; a gap's difference is 0 | Yes | Yes |
| Scenarios that accepted "exact, or the audit exits 1" | Yes | Stricter |
| `KeyModel`'s P2 bound includes removals since the last settlement | Yes | Weaker: any such removal also allows a second compensation in one epoch |
| `RandomScheduleTest`'s P2 bound | In part | **Weaker than needed:** it allows the item's lifetime decreases, also while all stores are connected |
| `ReportSplitTest` compares compensations only without finds and corrections, except for added sums | No rule requires it | Weaker. Its comparison of balances is stricter. |
| `SellOutCheck` may sell a further unit | Yes | Nearly: the recomputed balance must cover it |
| Tests that now send `corrects`, `If-Match` or `client_secret`, or void a delivery | Yes | They test the new request. The old one keeps its outcome, and has no test. The late unblock's test passes by 0.3.0's workaround. |
| 60 rounds in `LogUploadTest`, 8,250 charges in `LargeRepairTest`, 800 sales in `very_slow_uplink.py` | Yes | Yes, by reading: the last two keep their bytes of text |
| `StormMergeTest` uses version 3 stores | Only by its fixture | It no longer merges a storm of version 4 reports |

## The impossibility arguments

| Argument | Verdict |
|---|---|
| stock-ledger-only-adds.md: store 2 sells 10, and store 1 counts 0 and receives 24 | **Not as written.** In both of its histories store 1 has 24 units, so 14 is wrong in both. A valid pair: store 2 sold before the count (24 is right), or after the delivery from store 1's goods (14 is right). Their sums are equal, so no function of per-store sums gives both. But the entry's own option of evaluating in stamp order is independent of the merge order, and gives 24. This is a trade-off for summable reports. |
| Its other five cases | They hold. The clock case holds only in a cut: 0.3.0 used the hub's clock for a connected store. |
| backorder-reserve.md: no function of sums keeps a backorder | Holds: equal sums must end at 0 and at -5. It does not cover that entry's second limit, which is the first regression above. |
| session-reset.md: a gift-card issue that is retried after both sides were rolled back | Holds if a new seed must be unpredictable, as a revocation needs. Otherwise deriving the same card would be right in both histories. |
| exact-salvage.md: its six undecidable cases | They hold. Pruned history is undecidable only because hashes are dropped, and two branches only because clocks are not trusted. |
| exact-salvage.md: a false match has a probability of 10^-4 | **Only for a gap of 20.** After the archives have lost history, `ShardReconciler` also skips each operation whose 32-bit hash is among up to 65,536 reconciled ones. For 20,000 operations that is 0.3 expected false matches, each missing from the balances. Not reproduced. |
| output-gates.md: a late unblock without `If-Match` | Holds. |

## Second review: `dd60e90a..19c9678b`

This is also a model's review, and that model wrote none of the reviewed code. It read the diffs of the changed tests, the simulation's models and the history
checker. New test files were not reviewed. No test was deleted.

| Commit | Change | Verdict |
|---|---|---|
| `acbe439b` | `KeyModel`: a backlog's write-off may explain a shortfall | Required by docs/stock.md, but **weaker than that rule.** A backlog is first compensated up to its sales, and the model would accept a shortfall of its write-offs even then. Only `CutWriteOffTest` asserts the split, with exact values. The allowance covers only write-offs since the item was last settled. |
| `acbe439b` | `BalanceChecks`: the same | Required, and as coarse as the rest of that bound: it allows all of a run's write-offs that may have been in a cut. No planted bug tested the bound, before or after. One now does, with one unit too many. |
| `171e8184` | `aCoveredFindNeedsNeitherAFeedEntryNorARecount` has a new body | Stricter. The old body accepted any find that the store had deducted. Now the model's record must cover it too, and the same edit with one more unit is a planted bug. |
| `171e8184` | `not_in_store` is compared with the modeled record | Stricter |
| `8bd200d0` | `BlockModel`, `ConvergenceCheck`, `History`: a signup removes the earlier block of an unknown account | Required by docs/members.md, and the final state is still compared exactly. **One error:** the model also took an import for a signup, although an import keeps the block. It would have failed the right outcome, and accepted the wrong one. Fixed. |
| `8bd200d0` | `ChainModel`: `already_exists` needs a registered account | Stricter: a block no longer excuses it |
| `990f0da8`, `35ad3808` | `restore_lifts_card_block.py`, `restore_loses_admin_actions.py` | Stricter. The first could pass without an acknowledged block. |
| `4a2c1f53` | `Nemesis`, `HistoryCheckTest` | As strict: without `--moves`, a seed draws the same faults |
| `b47b6a89` | `OpenApiTest` skips the new paths of a standby | As strict for all earlier paths. Only `ShardMoveRunbookTest` uses the new ones. |
| `e77b4e11` | The history checker gives each hub node its own process | As strict as before. So it never runs a hub whose nodes share a process, which `fa94f36f` allows. |
| `21125a31` | Two expected failures in `PendingIntentSalvageTest` | Declared in the known issues. The existing test keeps its steps. |
| The others | Added assertions, rules and planted bugs, and new parameters of fixtures | As strict or stricter. The checker skips the finance rules for histories that were recorded without those reads. |

The same model then changed four checks, for [failing seeds](version-4-checks.md#the-last-sweeps). **Nobody has reviewed these.** Each accepts more than before.

| Check | It now also accepts | What it still requires |
|---|---|---|
| `SurvivalModel.checkBlock` | A surviving block that a signup has removed | The shard had merged the block before that signup, and no import created the account. |
| `DiskInventory`: survivors | The loss of an operation whose only copy is a Raft entry, if one of its entries had no effect | An operation in an event log or an archive survives. A repeated request had this rule already. |
| `KeyModel`: shortfall | The found units of a store whose count was merged since the item was last settled | Other stores' finds count only by the feed. P2's bound is unchanged. |
| `KeyModel`: a second compensation | A merged correction that lowers its count, or a count without an answer yet | Compensations never exceed the missing and reserved units. |

## The checks that changed after those reviews

Another model read them. It found no hidden product bug.

| Change | Verdict |
|---|---|
| `SurvivalModel.checkBlock` | Justified, but weaker: it compares positions, which another branch can reuse, so a block that a rollback lost can pass. |
| `DiskInventory` | Justified, but weaker: borrowed operations are exempt even when their accepting Raft entry survives. |
| `KeyModel`: finds explain a shortfall | Justified, but weaker: it allows all of the counting store's finds, cancelled or not. |
| `KeyModel`: a correction's second compensation | Justified, but weaker: the correction does not bound the quantity. The 3 units of seed 1200005 are unverified. |
| The benchmarks' balance subtracts `shortfall` | `bench baskets --wrong-records --goods-in-hand` had reported 52 to 57 errors, because it ignored shortfall. Subtracting it everywhere would have hidden an uncompensated oversell. So only that scenario expects one, and at most the cancelled finds. |

`restore_reorders_adjustment.py` makes its repository fail after the upload that acknowledges an adjustment. An acknowledgement now needs a second
upload, the action's record, so the scenario got the documented 503 and never reached its assertion. Its repository now still accepts those records,
and refuses every later segment of the log and the history, as before.
