# The checks of the first fixes of version 5

All testers and reviewers are models. The machine had 32 cores, and a load average of 50 to 200 unless stated.

## The failure that refused the previous work

`HistoryCheckTest` broke `WHOLE_STOCK_IS_SELLABLE_ONCE`: the drain sold 7 of 6 units of an item with a cancelled find. [A sale restored that find](bug-sale-restores-cancelled-find.md).
The rule is unchanged. The test's two cases passed in three runs of the suite after the fix, and the checker in 19 of 19
other runs. The test's configuration was not run 30 times.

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
- Members seed 2 broke P5 on one build: see the [reserve](reserve-of-sold-goods.md).

## Not measured or not checked

- The cost of the stock rules, the audit and the feed's cursors to `bench store` and `bench hub`.
- The new tests of moves, the silence after a heal, card masks, scopes and `max_points` were not seen to fail. The testers' scenarios were.
- No second model has read the changed rules of the history checker.
- The simulation's JVM spent 336 s in 1,334 full collections, with 11% of its old generation in use. The small code cache of `-XX:TieredStopAtLevel=1` is an untested suspect.
- Leads: once tills are strict, the retry of a recorded supplier charge gets 403. After a restore, an account's `held` can stay above its balance. A pending charge may repeat if the store that
  reveals a lost log reconnects after the hold of 8 s.
