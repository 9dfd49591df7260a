# Orders, and the relay to a store

## The problem

A model that evaluated 0.3.0 as a retail chain would found two wrong answers. A store with no turkeys accepted an order for ten,
because a connected store may sell any unit of the chain. And a delivery of 5, an order of 5, a count of the 5 unpicked units and a
void left 10. A web shop also needed every store's till token.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who subtracts open orders from a count | The store. It records the quantity in the count's line, so a correction and a replay use the same one. | The handheld: it races with new orders. |
| Where open orders are | A bounded table in the store's state, with their lines | Deriving them from the retained log: an order then ends silently after 7 days, and can no longer be voided. |
| How an order is picked up | A sale that `replaces` it | A new operation: the final basket, its points and its cards would need a second one. |
| What `replaces` may name | An open order | Any sale: points and cards would have to be netted too, and a return already covers that case. |
| A replacement in the log | Two adjacent ordinary events. A report never ends between them, or the shard could grant the credited units elsewhere. | One event with two effects: the audit, the discrepancies, statements, the salvage and every feed consumer would need a new case. |
| Orders after a rebuild | The restart point lists those of the history, and a prune stops before the first open one. | Copying them into pruned headers: more format, for orders that should be voided anyway. |
| The relay's route | The gateways remember which node reported last. The receiving node probes the three, and caches the answer for 500 ms. | Asking the shard's leader: that puts each order on the ledger thread. Sending without a probe: a dead gateway then turns "nothing sent" into "unknown". |
| The relay's priority | Bulk, so borrows and reports overtake it | Regular: 2 MiB of orders would delay a lease renewal for a minute at 256 kbit/s. |

Only the chosen options were built.

## Wrong answers on the way

Each has a test that fails without its fix. Eight seeds of each kind did not notice a report that ends inside a replacement, so that has its own test.

| Case | Cause | Fix |
|---|---|---|
| A count after a rebuild, and then a found disk with an order or its void | The replay kept the count's recorded `ordered`, which lacked them. | `OrderRevision` adds the order events that the store cannot have known. |
| The void of an order is in a gap | The history showed the order as open, and the balances as voided. | A void's report hash depends only on its original, so `GapBooker` appends it. |
| A confirmed replacement without an outcome | It has no void event. | `VoidMatcher` derives one. |
| A customer takes ordered goods to a till, and the order is voided | The find was final, so the void created stock. | Ordered units cover a find as the record does. |
| Order 5, count 3, void, all in a cut | The void returned 5 to the slice. | It returns only what the record then has. |
| An import row while the store is rebuilt | The shard applied it without the orders: 9 instead of 5. | It skips such a store. |
| A pickup and the void of a delivery in one report (seed 1022) | The shard saw only the sum of both credits, and left 4 missing units as debt without a claim. | It separates the voided delivery from other credits. |
| A retired store is pruned past its open orders, and two of its disks are found | The replay could not tell the open orders, and took every lower position for known to the count. | A pruned header keeps each item's ordered units and the last order's position. Before that position, an order is known only to its descendants. |
| An order is salvaged after its own void | It counted as open. | The scan remembers such voids. |

The short count, the import row and the late order were found by reading the code, and no seed showed them: the model of a run with disasters has no exact stock oracle, and P2 exempts a count's loss.

An order whose end is in a sealed gap, or was lost with a cut-off store's disks, is open again. "Order, then void" and "order, then
nothing" leave the same history, so only the order system can decide it.

## Figures

`escrow bench orders --seed 1 --threads 2` on a local chain of 3 stores and 2 shards, with round trips of 40 ms to the stores and 25 ms
between hubs: 500 orders/s of 60 lines, and as many pickups and voids. These are single runs on 32 cores with a load average of 57 to 112.

| Build | p50 | p99 | Retries |
|---|---|---|---|
| First | 7,938 ms | 32,817 ms | 339,780 |
| First, at 100 orders/s | 71 ms | 101 ms | 0 |
| The bulk window also opens for small messages | 75 ms | 125 ms | 0 |

`BulkWindow` resized only on a full 16 kB chunk, so messages of 3 kB stayed at 32 kB a round trip: 270 a second and link. The busy
machine was the first guess, and was wrong. The floor is the two round trips, 65 ms, for the two thirds of the
stores whose gateway is at another hub.

An ordinary sale gains a few tests of fields. `StoreCostTest` with 1.5 million sales took 17.8, 23.5 and 19.5 µs a sale before, and 19.3, 24.0 and
19.3 µs afterwards, in simultaneous runs on the same busy machine. That resolves no difference below about a tenth. Borrows under a load of orders
were not timed.
