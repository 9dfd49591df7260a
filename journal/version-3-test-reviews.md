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

Two of the testers' reproductions were run as copies with the same assertions: G6's with the new runbook step, and B8's on 40
connections, since pipelined requests now run one after another. The upgrade reproductions wait for version 2 or later.

## The main job

At 89e2a3f5, a model sold the 9,835 baskets of the groceries data set at three stores on two shards, with two stores cut off, and
leaders and a hub killed in the cut and at the heal. The upgrades ran under load, with hub snapshots in mid-upgrade. Each chain ran
once. Every accepted sale was at all three hubs exactly once, and `audit --strict` passed.

| Chain | Accepted | Of those, in a cut | Refused |
|---|---|---|---|
| New | 9,835 | 2,517 | 0 |
| From 0.1.0 | 9,549 | 1,199 | 286, for lack of stock in the cut |
| From 0.2.0 | 9,835 | 1,168 | 0 |
