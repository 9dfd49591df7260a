# Reviews of the tests that version 3's fixes changed

Models that had not written a change reviewed each changed test. The bugs' own files give the reasons for the changes.

| Test | Verdict | Then |
|---|---|---|
| `StockRecordModel` | Weaker than its reason needs: it accepted any store's new epoch, and corrections in both directions | Partly tightened. It cannot detect N17, and keeps slack in `maxPendingLoss`. |
| `StockRecordModel`'s bound at a count's position | The reason holds. It also relaxes earlier commands' pending loss. | Unchanged |
| `OutcomeChecks`, on `original_not_found` | Too lenient | Tightened |
| `OutcomeChecks`, on a read without the card's code | Exact, but it would not notice the code leaking again | `HubDecisionTest` does |
| `StoreOperationsTest` | Lost the coverage of a discrepancy's refunded amounts | Restored in `ExcessReturnFinderTest` |
| `OperationModesTest` | Same assertions, but a points claim no longer holds the store in `recovery` | Unchanged |
| `IdentityTest` | Same assertions, with a looser bound on expiry | Unchanged |
| `UnreachableStoreTest` | New, and lost its check of a plain retirement after `--lost` | A known issue |
| The simulator's throttle (K15) | The reason holds. Seeds now have fewer long backlogs. | Unchanged |
| `PruningTest`, which replaces a case of `BlockTest` | Stronger assertions, but its till names are counters, and it prunes in two halves | Unchanged |
| All others | As strict as before, or stricter | |

## `KeyModel` at d22102aa

That commit is at least as strict as its parent. It only adds a filter to the entries of `correctionEpochs`, each of which allows one more
compensation, and its new fields in `StockRecordModel` feed nothing else. The check during a run passes `_ -> true`, and so is unchanged.

It is still weaker than before 97824a4e, which allowed the extra compensation only for the correcting store. The
[fix](bug-correction-ignores-merges.md) needs part of that. But each downward correction adds an entry again, so the model does not detect a
revealed overrun that is compensated twice. `CountCorrectionTest.furtherCorrectionsCompensateARevealedOverrunOnce` does.

## Reproductions that do not pass as written

G6's was run as a copy with the new runbook step and the same assertions. A model that had written none of the fixes reviewed these:

| Reproduction | Why it stops | Verdict |
|---|---|---|
| `release_gap_salvaged_twice` | `--from` refused the disks | The product was wrong, and is [fixed](bug-from-refuses-own-disk.md). |
| `adjustments_saturate_balance` | An adjustment waits until the stores have applied it: 0.50 s now and 0.49 s on 0.2.0, as means of 20. Release 0.2.0 ran 100 pipelined ones at once, which was [bug C3](bug-c3-pipelined-requests.md). In order, the 2,400 take 20 minutes. | Its setup relied on C3. The port in `regressions` uses 100 connections. It passes, and fails on 0.2.0. A client that pipelines adjustments has the same slowdown. |
| `restore_reuses_compensation_id` | The restore loses an adjustment, so the first resync exits 1 and asks for it. Release 0.2.0 merged without it, which was bug G6. | Its setup relied on G6. The port in `regressions` follows the current runbook. It passes, and fails on 0.2.0, where it ran without `--catalog-only`. |
| `upgrade_support`, for `release_gap_salvaged_twice` and `resync_of_diverged_hubs_stops_tills` | It waits for store format `== 2`, but stores go from 1 to 3 | The wait is outdated, and asserts no outcome. `>= 2` is as strict from 0.1.0, but holds before an upgrade from 0.2.0, so use `== 3`, with which both pass. `ReleaseUpgradeTest` waits for exactly the current version. |

## The main job

At 89e2a3f5, a model sold the 9,835 baskets of the groceries data set at three stores on two shards, with two stores cut off, and
leaders and a hub killed in the cut and at the heal. The upgrades ran under load, with hub snapshots in mid-upgrade. Each chain ran
once. Every accepted sale was at all three hubs exactly once, and `audit --strict` passed.

| Chain | Accepted | Of those, in a cut | Refused |
|---|---|---|---|
| New | 9,835 | 2,517 | 0 |
| From 0.1.0 | 9,549 | 1,199 | 286, for lack of stock in the cut |
| From 0.2.0 | 9,835 | 1,168 | 0 |

At 4f1e7af5, another model sold 12,728 baskets of the Complete Journey, with 22,523 items and 617 accounts, at three stores on two shards.
Every hub node took a snapshot with one hub upgraded, and again with two. Two stores were cut off, and one of them was upgraded in the cut.
Every store's leader, one whole store and a hub were killed in the cut, and a leader and another hub at the heal. Every tenth request was sent twice.

Each of the three hubs had every sale once, with its position and lines, and the expected stock and points. `audit --strict` passed. Each
chain completed one run. An earlier run from 0.1.0 stopped because the script imported the stock of a store that it had not upgraded.

| Chain | Accepted | Of those, in a cut | Refused |
|---|---|---|---|
| New | 12,728 | 2,353 | 0 |
| From 0.1.0 | 12,728 | 3,731 | 0 |
| From 0.2.0 | 12,728 | 3,313 | 0 |

Stock was plentiful, so these runs test no refusal or overrun.
