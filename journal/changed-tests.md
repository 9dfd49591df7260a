# A review of changed tests

A failing fault test calls for a fix of the system, and a wrong test for a replacement that is as strict. A model that wrote
none of the changes read those to tests, checks and golden files from `99ffae4f` to `7c86ea60`, and those to the simulation and
the history checker in the 60 commits before. A verdict is by reading, unless it names a run.

## Weaker, and tightened again

| Test | What it had lost | Now |
|---|---|---|
| `SalesLoad` | The shipped client accepts 202 for a sale. | Every second sale asserts 201. The others keep that client under faults. |
| `DiskFaultTest` | Any node could serve the sale during the pause. | The successor must, and then the shipped client. |
| `RandomFaultTest` | Any member could preserve a damaged log. | Only one with a flipped bit. Interrupted downloads are preserved by design: forbidding them failed 4 of 100 seeds. |
| `DamagedDiskSalvageTest` | Its sales began only after the lease had lapsed, and the disk was copied sooner. | The original timing. |
| `ArchitectureTest` | Packages without an import list could use MicroRaft. | The original rule is back. |
| `SurvivalModel` | A repeated gift-card issue needed only another code than its predecessor, at any store. | It needs a new code, and a store that lost or rolled back a disk. |
| `DiskInventory` | It cancelled the open retries of lost operations. | They continue. |
| `DisasterChecks` | After one restore, the feed could repeat any entry without limit. | An identical entry needs a further `ledger_restored`. A planted bug tests that. |
| `SurvivalModel`, in `3feaf733` | A balance could be wrong by whatever the hubs themselves listed as uncertain. | Withdrawn in `2e43e7b8`. |

Disaster seeds 18 and 114, of 0 to 149, failed that balance check at `160095f1` with the retries continued; 18 also without. Both pass at
`7c86ea60`. That proves no fix, because a change of the protocol also changes a seed's schedule. At `2257cf32`, seed 39, of 19 to 138,
fails it with or without those retries: a balance differs from its history by 8, and losses explain 1.

## Weaker, because the product's behavior changed

| Test | Verdict |
|---|---|
| `SurvivingDiskTest` | It waits 10 ms after the last answer, and one case fails without that. A leader now writes off its loop, so its own disk may lack an acknowledged command. The promise is two disks of three, which a new case checks with no wait. |
| `SalvagedFingerprintsTest` | Deleted with the eviction that it tested. The merge records are in a file. |
| `InputQueueTest` | Raft overtakes reports after a quantum of time instead of bytes, so after two batches instead of one. The order is still exact. |
| `LeaderWarmUpTest` | 25 sales instead of 100, since the warm-up slows down on a busy machine. It injects no fault. |

## As strict, or stricter

| Test | Reason |
|---|---|
| `WireSchemaTest` | Every line of `4a6757b`'s golden file remains. The removed fields were never released, and the renames keep numbers and types. No other released golden file changed. |
| `OperationFingerprintsTest`, `PageFormatTest` | The changed fingerprint was never released. The page of version 1 is unchanged. |
| `ForkTest` | Without its new 10 ms, eight cases elect no leader in their set-up, so they get no fork to test. |
| `HubLinkTest`, `ReversalTest`, `OperationModesTest` | They assumed that all leases lapse together. The bounds are still exact. |
| `DeliveryPriorityTest`, `AdmissionTest` | The set-up now reaches the state that the unchanged assertions assume. |
| `DistributionTest`, `DeviceErrorTest`, `StoreCollectorTest` | New wording, a new path, and the former size of the young generation as an option. |
| `ArchiveTest`, `ArchiveReplicationTest` | They skip only files that hold no operations. |
| `SalvageOmissionTest` | Its damaged log moved to `DamagedLogTest`, which requires recovery instead of a notice. |
| `TruncatedRequestsTest`, `SurvivingDiskSalvageTest`, `RebuildTest` | No file may remain, and more sales must be recovered. |
| `ArchiveForkTest`, `SalvageAfterRestoreTest` | The same totals, without deleting an archive manually. A reused identity in pruned history still fails the command. A void on another branch has the three documented feed entries instead of two. |
| `PointsTest`, `GroupPassTest`, `RandomScheduleTest`, `CommitTest`, `WideAreaCommitTest` | No existing assertion changed. |
| The two ledger tests of `658f5c85` | Additions beside their originals. 114,255, 414 and 84 are pinned without a derivation, so they detect a change but do not show that the targets are right. |
| The simulation's other checks | No preserved log may remain, truncated and damaged entries count as survivors, the 300 ms exemption is gone, and archives fork. The planted cursor bug is subtler. |
| The history checker's other checks | It no longer deletes damaged logs, and requires a cause for each store's adjustment. |

## Format version 4: the seeded runs, the history checker and staged credits

| Test | Change | Why |
|---|---|---|
| `LogUploadTest.leaderFaultsNeitherLoseAnAnswerNorSupersedeTheShard` | 60 rounds instead of 25, with the same first 25 | An adjustment now runs only after its backup, so a leader that is deposed meanwhile cannot answer it. Three of six seeds had 6, 6 and 10 answers, and the test needs more than 10 to mean something. No answer was lost. |
| `LogUploadTest.anAnswerWaitsForAFaultyRepository`, `aSnapshotBridgesEntries...` | The balance is 0 during the outage; the 150 entries are renames | A credit that got 503 must not be spendable: a restore compensated its sales. |
| `SellOutCheck` | After selling the whole balance, a further unit may be accepted if the recomputed balance covers it | A store that sells below its record raises `drawn`, which restores other stores' cancelled finds. That is rule 5, and the oracle checks it exactly. Seeds 9, 16 and 18 showed it. |
| `KeyModel` | P2's bound includes what counts, finds and voided deliveries have removed since the item was last settled | No loss waits for a recall any more. |
| `RefusalModel` | A write-off's `held_elsewhere` may also mean another store's record | A write-off takes no goods that are located elsewhere. |
| `RevealedOverrunTest` | Another store makes the mistyped count | A count of the overselling store's own negative record is reserved, and hides nothing. |
| `RestoredDebtModelTest` | Deleted | It tested the bounds that the exact oracle replaces. |
| History checker: `CANCELLED_FIND_IS_BACKED`, and six planted bugs of restored finds | Deleted. `derived_total` must equal the running sum. | A cancellation may now cause a shortfall, and any store's sale can restore a find. |
| History checker: `FIND_IS_WITHIN_LIMIT` | The limit rises by any possible shortfall; the planted bug finds 1,000 more units | A shortfall raises the found limit. The checker sees only a bound of it, so this check is weaker for items with decreases. |
| History checker: `STOCK_RECORD_MATCHES_HISTORY` | A record may lack all units found since its last count | No answer says which finds are final. The simulation checks the exact value. |
| `RefusalModel` | Any record of another store, even 0, justifies a write-off's `held_elsewhere` | The check missed drawn units. The reviewer found the new one almost vacuous: it should require a positive record or `drawn`. |
| `KeyModel` | The found limit rises by every removal | The limit rises by shortfalls and by losses beyond the balance. The reviewer found the new bound looser than that. |
| `MovementVoidTest`, `stock_backlog_crosses_upgrade.py` | The void of a delivery from before version 4 is refused | Stores logged no import rows then, so it could undo too much. The reviewer confirmed that 0.3.0 allowed only the void of a sale. |
| `CountCorrectionTest` | One compensation is 6 instead of 4 | Changed with the stock ledger's fixes; not reviewed. |
| `ArchiveTest` | It runs `--reject-unreadable` before the last audit | An unreadable file now stays listed until the operator decides it. The three exit codes of 1 are unchanged. |

The reviewer also found that the 60 rounds of `LogUploadTest` hide a lower availability under leader faults (11 of 180 answers instead of
11 of 75), and that `FIND_IS_WITHIN_LIMIT` counts shortfalls that follow the find, so that its planted bug tests no boundary.

## Format version 4: the weakened checks, restored

A planted bug of one unit tests each bound. The simulation's three were found by the 3rd, 5th and 14th eligible seed.

| Check | Now | What it found |
|---|---|---|
| `RefusalModel` | `held_elsewhere` needs a cut-off store's slice, or a write-off beyond the record and the undrawn unlocated stock while the balance exceeds both. A connected store's slice, which nearly always exists, no longer counts. | Seed 700311 was a bug: a sale between the read of the balance and the decision turned `exhausted` into `held_elsewhere`. |
| `FoundLimitModel`, formerly `KeyModel` | The extra limit is recomputed for each command. It rises only by a loss beyond the balance or a shortfall, and falls at counts. | Only an error of its first version, in 2 of 120 seeds: a loss that was capped away still offset a later shortfall. |
| `KeyModel` | A merged count may have released the earlier reserve. This is looser, in commands that also compensate. | Seed 700076 was that error of the model. |
| `FIND_IS_WITHIN_LIMIT` | Only losses before the find raise the limit. Such a loss counts in full, as documented. The limit passes, and one more unit fails, also before a shortfall. The checker still cannot see the cap by the records. | Nothing |
| `MovementVoidTest`, `stock_backlog_crosses_upgrade.py` | They assert the slice, and `original_expired`. | Nothing |
| The simulated operator | It rejects a `sealed_gap` operation that a hub had listed, as the runbook says. That operation then counts as lost. It used to confirm all with a receipt. | Seed 600776 was that double booking. The change exposed the bug of seed 600432. |
| The audit before a repair | It exempts a request that a till repeated in the last 28 s. | Seed 830120: a rolled-back store had accepted a retry 1.5 s earlier. |
| `GIFT_CARD_BALANCE_MATCHES_HISTORY` | With disasters, a further card is allowed for an unanswered issue of that amount which the hubs list as unconfirmed. | Run 81001 hit this documented limit. Two cases show that any other card still fails. |

The last three rows and `KeyModel`'s relax a check, and only their author has read them.

A model that wrote none of the following changes read them.

| Test | Verdict |
|---|---|
| `CountCorrectionTest`, 4 to 6 | Right: 24 of 18 were sold, and the corrected count is 0. It restores the expectation of 0.3.0. |
| `CountCorrectionTest.aCorrectionLowersThePeakByItsDecrease` | **It pins a wrong answer:** a limit of 10, where the history without the mistake has 100. That is the known issue of the lower `oversell_limit`. |
| `ArchiveTest` | As strict. It adds the operator's decision, and keeps every assertion. |
| `LogUploadTest` | Stricter: the original 25 rounds, more than half answered, and each key once after a repeat. |
| `ShardForkTest`, `RestoredCountTest`, `RestoreFromCopyTest`, `OverrunRestoreTest` | Stricter: expected failures pass, with exact values and without an operator. |
| `ShardRollbackTest` | Both cases moved to `ShardForkTest` as regular tests. |
| `RestoreFromCopyTest.auditReportsTheLostSalvageOfARetiredStore` | Rightly deleted: a chain that never salvaged has the same hubs. Its scenario asserts the audit's exit code and the balance. |
| `RetriedIssueTest` | The same assertions. Its subclass expects 201, and shows that the card pays once. |
| `ExcessReturnFinderTest` | Accepted by its description: the kind `unlisted_returns` is gone, and the exact total is checked. |
| `OperationModesTest` | **A changed timeout:** 3 s for a borrow over its 800 ms link. It injects no fault into that borrow, and no assertion changed, but it no longer shows that 1 s suffices there. |
| Scenarios that wait for a compensation or a slice | As strict: the waits replace single reads in their set-up. |
| `StockRecordModel` | Still an equality. Each found unit is open only beyond the record, as docs/stock.md says, and a final one lowers a record that covers it after a void. |

## The model of the extra found limit

Fault seed 810250 was reported to fail this check, but passed on all nine commits that were tried. Four other seeds failed it, each by an error of `FoundLimitModel`:

| Seeds | Trace | Change |
|---|---|---|
| 810127 | The model took the void of a write-off of 3 for a loss, although no count had followed. It capped the extra limit from 2 to 0, and the shard kept 2. | A loss is what an operation adds to the losses in `StockRecordModel`. The cap applies when a count is added or a difference changes. |
| 810102, 1799554046000003 | The shard raised the limit for losses of 14 and 36 that no merged line shows. A correction or a void also changes a later count's difference. | The same. A correction that only lowers a gain no longer raises the model's limit. |
| 1799553574000020 | A loss of 7 was capped at 3. A sale then raised the cap to 4, and the shard applied it when it settled the shortfall. | The shortfall of a loss can release the part that the cap has withheld. The total stays within the loss, as docs/stock.md says. |

The first three seeds are of the builds `14b0574c`, `14b0574c` and `d00e4220`, and the last is of `14b0574c`.

## A review of the changes since 14b0574c

A reviewer (a model) that wrote none of them read the diffs, and ran nothing.

| Change | Verdict |
|---|---|
| `FoundLimitModel`, `ItemBalanceModel`, `SellOutCheck`, `ChainModel`, `StockRecordModel`, and the changed assertions of unit tests | As strict, or looser only where the documented rule allows it. That includes `cb96a1ef`, after which a balance of 0 or more settles a loss. |
| `StandbyTest` pinned 294 sales instead of expecting 300 | Exact for P2, but the hub chooses the margin, so S1 is still missed. The expected failure and its known issue are back. |
| `not_in_store` in `RefusalModel` and `ShortageChecks`; `StockChecks.checkRecount` | Too weak. Both now compare with the modeled record. `aCoveredFindNeedsNeitherAFeedEntryNorARecount` had used an uncovered find, and now adds a covered one. |
| `restore_lifts_card_block.py` | It catches its bug, but the fixed build does not acknowledge the block. No case restores an acknowledged one. |
| `KafkaConnectorTest` waits for the broker's fencing | It avoids a fault of Kafka, which the docs now name. |

## A write-off that raced its delivery

`OperationModesTest` sent a round's requests at once. In a cut, a write-off takes only the store's record, which was -2 until the round's credits arrived. So a write-off that
overtook them was rightly refused, and the test failed once. In that mode it now follows their answers. The assertions are unchanged.

## A backlog that grew faster than the connector's small pages

`KafkaConnectorTest` timed out once at a load average of over 100. The topic's log showed no stall: each reader committed 5.6 full pages of 3 entries a second until the end, and was
9 s of sales short. The tills sold without a limit, so the test asserted a rate. They now pause while the topic lacks 600 sales. The faults, the timeouts and the assertions are unchanged.
A reviewer (a model) accepted it: a stall, a loss or a duplicate still fails, but a slow connector passes, and the tills can pause during a fault.

## The builds of the earlier releases

Four serial builds exceeded a test method's 10 minutes at a load average of 200. They now precede the tests, with a timeout of their own. A reviewer (a model) accepted that.

## A cut's sale in hand in `bench baskets`

`BasketsScenarioTest` failed: a cut-off store had sold 6 of 5 units with `goods_in_hand`, and the ledger showed a shortfall of 1. The check expected a backorder, which is the
[bug](bug-backorder-without-waiting-customer.md) that version 5 fixes. It now also allows a shortfall up to the units sold beyond the chain's stock and finds, and at most those that
cut-off stores sold in hand. Both come from the receipts. For sales without the flag it is unchanged. It does not bound those units by `found_limit`.
A reviewer (a model) agreed that the old check was wrong, but found the new one **not strict enough**: it should cap each store's units at `found_limit`, and should reject the old backorder. Both are open.

## A count that raced the upgrade of its store

`ReleaseUpgradeTest` failed once under load. It expected `upgrade_incomplete` for a count at a cut-off store of 0.1.0 whose three nodes ran the new release. Such a store moves to version 3
with its first command, so the count had to overtake the first sale of the load that had just started. That cause is from reading. The test now sends a request of version 4, which no cut-off
store reaches, and does so for all three releases. `UpgradeTest` still checks the count's refusal at version 1.
