# The checks of version 5

All testers and reviewers are models. The machine had 32 cores, and a load average of 50 to 200 unless stated.

The sections up to [the second series](#the-second-series-of-fixes) describe `e53a10b0`.

## The failure that refused the previous work

`HistoryCheckTest` broke `WHOLE_STOCK_IS_SELLABLE_ONCE`: the drain sold 7 of 6 units of an item with a cancelled find. [A sale restored that find](bug-sale-restores-cancelled-find.md).
The rule is unchanged. The test's two cases passed in three runs of the suite after the fix, and the checker in 19 of 19
other runs. At `e53a10b0`, the test's configuration then passed 30 of 30 runs through `bin/check-history`, 15 of them with moves.

## The testers' scenarios on 0.4.0

67 of the 73 ran at 8a1b3deb, before the last three changes of the stock rules and the audit of compensations. 59 passed. The six longest, on salvages, rebuilds and large orders, did not
run, and nothing has changed for them.

| Failing scenario | State |
|---|---|
| `connected_sale_after_count_gets_backorder` | No backorder. It expects a shortfall of 4 for sold goods, which the stock rules now take for their handover. |
| `restore_reads_objects_serially` | It took 20 s under load, and passed at 86afde6f on a quieter machine. |
| `restore_lifts_block_from_cut` | The payment is refused, as `held_elsewhere`. Only the cut-off store knows the block that the expected code names. |
| `surviving_host_restores_old_repository` | It follows the old runbook, and gets an error that names the cause. It passes with the corrected one. |
| `rebooked_delivery_doubles_counted_stock`, `stocktake_keeps_unlocated_stock`, `stock_export_import_deducts_orders_twice`, `unconnected_store_defers_compensations` | Open |

## New testers

| Part | Bugs | Open |
|---|---|---|
| Moves, shared processes and action uploads | 8 | None |
| The core: 155,094 writes under about 550 faults, none lost or duplicated | 4 | Codes of 20 characters; a prefetch before a cut; a reversal in a later cut |
| Clients and Kafka: 69,407 requests, each in the feed once | 7 | None |
| The fixes of imports and retirement | 4 | A forced retirement's orders |
| The upgrade from 0.4.0: 12,336 writes, before the signed reserve | 5 | None |
| The fixes of the backup | 5 | A lost item that only a cut-off store knows. One scenario ends with a 503 of the history, after the intended refusal. |
| The fixes of blocks, retries and tokens | 2 | None |
| The stock rules | 6 | [Five](reserve-of-sold-goods.md#an-independent-attempt-to-break-it) |

No tester has tried the fixes of these finds, apart from some of the first three parts'.

## Failures without a traced cause

- `suspension_refuses_gift_card.py` refused 1 of 24 cards once, at a load average of about 100. Its borrows need 650 ms of their 1 s, so a timeout is likely, but the refusal was not kept. It passed
  six times on a quieter machine.

## Not measured or not checked

- The cost of the stock rules, the audit and the feed's cursors to `bench store` and `bench hub`.
- The new tests of moves, the silence after a heal, card masks, scopes and `max_points` were not seen to fail. The testers' scenarios were.
- Leads: once tills are strict, the retry of a recorded supplier charge gets 403. After a restore, an account's `held` can stay above its balance. A pending charge may repeat if the store that
  reveals a lost log reconnects after the hold of 8 s.

## The second series of fixes

### New testers

| Part | Scope | Bugs |
|---|---|---|
| The stock rules, against a physical model | 18,750 histories on real processes | 9, of which 6 were regressions against 0.4.0 |
| Backup, restore and the upgrade from 0.4.0 | About 285,000 requests, 7 restores, 1,700 stock histories across the upgrade. Replayed replicas had equal shard images and event files. | 3 regressions |
| A soak of 21 minutes, and one of 9 | 391,459 requests under 180 faults, none lost or duplicated. Stores' retention was not reached. | 3: a halted store, a card that paid before its backup, a false audit |
| The fixes of restores | Charges and blocks only by reading | 3 regressions, fixed |
| The fixes of the stock rules | 8,870 histories. Eight profiles without mistakes had no failure in 1,600, of which 0.4.0 oversold in 817. | 5, of which 3 were regressions. One is open. |
| The fixes of limits and money | One run of each case. Not the limit on undo steps, restart points in parts, or moves. | 2: [a lost gain](bug-salvage-order-loses-counted-gain.md) and [a repeated compensation](bug-salvaged-void-repeats-compensation.md) |

No tester has tried the fixes of these testers' later finds, of the console, or of the prune, or the transfer of sold goods.

`repeated_sale_in_hand_reserves_goods.py` is open, and no fix was attempted. The store reports a draw only when its book reaches a new minimum, so the repeated sale's flag never reaches the shard.

### Results at 72f73c0a

`.ci/run` passed on a clean clone. Of the 73 scenarios of 0.4.0's testers, the 67 shorter ones ran, and 66 passed. The other, `connected_sale_after_count_gets_backorder`, expects the
overruled shortfall. The six longest each passed once after their fixes, and were not repeated.

`bin/stock-oracle 60 7000 0`, on new seeds: of 4,200 histories, outcomes 1 to 7 failed in 22, 5, 0, 175, 31, 53 and 0, and 192 had too high a balance at some step.

### Cost

Each command ran three times, alternating with 0.4.0, on a 32-core AMD EPYC VM that ran nothing else. The figures are of all changes of version 5 together.

| | 0.4.0 | 72f73c0a |
|---|---|---|
| `bench store --seed 1 --duration-s 20 --peer-duration-s 1 --saturated-s 6`: p50, ms (worse) | 1.36, 1.44, 1.47 | 1.45, 1.52, 1.64 |
| Its p99, ms | 3.22, 2.67, 2.61 | 2.69, 2.84, 3.20 |
| `bench hub --stores 900 --shards 1 --load-divisor 8 --seed 1 --warmup-s 8 --duration-s 4`: stock import, s | 102, 83, 84 | 55, 55, 58 |
| Hub cores at peak (worse) | 0.47, 0.43, 0.39 | 0.53, 0.48, 0.54 |
| Borrow p99, ms (worse) | 90, 87, 91 | 108, 110, 95 |
| The storm's balances, s (worse) | 4.7, 4.1, 4.3 | 5.3, 4.8, 4.6 |
| The storm's history, s (worse) | 7.1, 6.6, 6.8 | 8.1, 7.4, 7.4 |
| Hub cores in the storm (worse) | 1.10, 1.16, 1.05 | 1.25, 1.33, 1.32 |

No run of the hub had an error or lost a lease. The store's saturated rate and memory were not kept.

### Simulation

At `e53a10b0`, 1 of 360 runs on seeds 92000000 to 92000059 failed: [a product bug](bug-correction-raises-found-limit.md). Two of the suite's own seeds failed after a change of the link's
timing, and both showed bugs of the reserve: fault seed 3, and members seed 2. The latter's message is that of the untraced failure on an earlier build.

The planted bugs' copies of the classes filled the code cache of `-XX:TieredStopAtLevel=1`. With 512 MiB, 1,334 full collections became 8.

### A second reading of earlier changes

A model that did not write them read these.

| Change | Verdict |
|---|---|
| The history checker's `OVERSELL_IS_WITHIN_LIMIT`, `COMPENSATION_HAS_CAUSE` and `SLICES_MATCH_HUB` | Accepted. The first two now take their bounds from the requests, and the last still fails if the states never agree. |
| `SLICES_ARE_WITHIN_LIMIT`, `STANDBY_IS_SPENT_ONLY_IN_CUT` | Looser, where the old rules could fail wrongly. The first allows for every earlier write-off, up to the highest possible limit. |
| The `found_limit` in `restore_loses_find_revision.py` | Accepted. It tests restores, and its expected values are unchanged. |

Other models read the changed tests of this series. These objections are open:

- The oracle's judge excuses false flags up to `found_limit`, and that allowance never shrinks. Its random histories now rebook by `replaces`. So its figures of 169 and 26 oversells are not comparable.
- A named history with `<` is excused any failure of outcomes 4 to 7 that errs low. `aCountFreesTheShortfallOfAnUndo…` pins a result against outcome 5, and a case of `MergeOrderTest` depends on the order.
- The models and the history checker trust a receipt's `uncovered_lines` within the record. No test covers a real difference during a prune that omits a cut-off store's keys.

### Contradictions between pages

The pages now agree on clocks, a flash sale's limit of 0, a refusal after a lost store, the bounded rule, the start of `recovery`, scopes and a void's lookup. Only their text changed.

A reviewer (a model) listed these statements as weaker than at `e53a10b0`, or as caveats in place of a fix:

| Page | Statement |
|---|---|
| `protocol.md` | Only slices and oversell bounds are independent of clocks. |
| `till-guide.md` | A 409 is not final after a store has lost its disks or run from an old copy. |
| `guarantees.md`, `backup.md` | A write during a repository outage may still take effect. A compensation does not wait for the repository. A restore does not read old blocks. |
| `archive.md` | A prune omits a cut-off store's keys, and a difference in compensations does not stop it. |
| `rules.md` | A void that precedes its rebooking can cause a backorder. A mistyped sku needs `replaces`. Undo steps are capped at 128 MiB. |
| `stock.md` | The balance can be too high by `found_limit`. |

## After the work on storms

`.ci/run` passed on a clean clone of b28dd99c. On 07481bed, at a load average of 100 to 150, it had failed two tests:

- `RepaidCompensationTest` showed [a bug](bug-second-restore-forgets-awaited-store.md), which is fixed.
- `suspension_refuses_gift_card.py` refused 1 of 24 cards. At a load average of about 150 it failed 4 of 5 runs, and 2 of 2 on e865f7ae. At 32 to 69 it passed 6 of 6 on b28dd99c. So it depends on the load; the
  refused borrow itself was not traced.

Two testers (models) read the changes and ran them on real processes. They found three regressions, which are fixed: a voided typo in hand oversold, paced allowances delayed a block, and a
preferred leader had no uplink. One older bug [stays open](bug-salvaged-loss-frees-later-reserve.md). No tester attacked 17b91e7f or b28dd99c, or reported on b6b9d9fc.

`bin/check-history local --disasters --duration-s 180 --seed 9103` fails. A third model matched its difference to the unit with the 83 orders that `store retire --lost` voids, one of which was unanswered.
The checker must derive those voids from each retired store's open orders. That is not written.

| Changed test | The tester's objection, which is open |
|---|---|
| `AdmissionTest` | Its original case is gone, so it is not as strict |
| `OrderSalvageTest` | Its 11 cases of retired stores would also pass if the older disk's order were ignored |
| `StoreCollectorTest` | It no longer shows that a node's own options shrink the heap |
| `FoundLimitModel` | Looser in two rules, and stricter in one |

| Lead | Evidence |
|---|---|
| The order of two salvages changes the balance | 16 of 800 random histories. Not all are shown to be the open bug. |
| A mistyped `goods_in_hand`, its void and a sale without the flag, within one cut, err high | By reading |
| `NarrowLinkTest` fails on other simulator seeds | 4 of 12, also before these changes |
| Beginning epochs one shard at a time can exceed 60 s with 16 slow shards | By reading |
| Sparse dials can delay a heal by 30 s at round trips over 900 ms | By reading |
| A catch-up of allowances starves the last shards | By reading |
| A backlog's sale beyond its record reads every later count of its item | By reading |
| The salvage of a store that 0.4.0 retired may credit its adjusted orders twice | By reading |
| A store's slowest calm sale is 12 to 19 ms, against 5 to 8 | Three runs. The heap's trimming is the suspect. |
