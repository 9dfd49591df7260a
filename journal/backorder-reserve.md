# A count of 0 repays no backorder

[The signed reserve](reserve-of-sold-goods.md) has replaced this design.

## Problem

A chain sells 14 of 12 units, and backorders 2. Both stores count 0. Their gains are 14, of which 12 locate unlocated stock, so a ledger that only
adds creates 2 units and erases the debt. Release 0.3.0 had fixed that (bug-b9-count-repays-debt.md).

## No function of the stores' sums can do it

Store 1 logs a delivery of 10 and a sale of 10. Store 2 logs a sale of 5 in a cut, and a count of 0.

- **Store 2 is merged first.** Its 5 units were unrecorded goods. After its count, the shelves hold 10, and the balance must be 10, or store 1 could not sell
  what both stores have confirmed. It ends at 0.
- **Store 1's sale, and store 2's sale, are merged before the count.** The balance is -5, and a backorder is due within 60 s. The count must leave -5.

The logs, and so all their sums, are equal. Only the compensation differs, and no design makes that independent of the order.

## Options

| Option | Result |
|---|---|
| A gain up to 0 never creates stock | A function of sums, but the first history stays at 5 with every shelf counted. |
| Repay the debt, and show the backorder in a field of its own | After a delivery of 10, `on_hand` is 10 where 8 are free, and the chain can sell the customer's units. |
| Subtract a reserve that only a compensation can create | Chosen. |

`balance + reserved_for_backorders` is the function of sums, which `MergeOrderTest` checks, and the reserve never exceeds the compensated units.
A later loss releases it, as negative unlocated stock did in 0.3.0.

The same gain could hide a backlog's overrun before it is compensated: sell 24 of 18 in a cut, and count 0. The store reports the part of a gain that
raised a negative book to 0, so its book at that count is known, and with it the units that were missing then. The shard compensates and reserves
those, less the goods that remain after the merge.

## The reserve is a replay of the last counts

The first design kept three running totals for the reserve, and the item's last cleared gain with the *slack* by which the balance had covered it.
Testers kept finding histories with two counts. Two were left:

- Records of 1, 1 and 30, sales of 4 and 32, and three counts of 0. The loss of 30 only mirrors a gain of 31, but it released the reserve.
- A mistaken delivery of 60 is sold from in a cut, counted away, and then voided. The count's shortfall stayed uncompensated.

Each item now keeps its last 32 counts (`RecentCounts`), with the balance that each met, and the credits between them. `CountReplay` derives the
reserve from them. An undo edits the list: a correction changes its count, and a void or a reversal lowers the balances after its original, which the report
names by position. The difference between the two replays is claimed. Older counts are folded into an opening state, so the reserve stays exact for any number of stores.
Only their revision is approximate: the balance that such a count met is unknown, so it adds no shortfall.

`CountsAfterOversellTest` compares random histories of four stores with their twins without the mistake: balance, debt, shortfall and compensated units.

| Design | Differing twins, for a delivery, a count and an adjustment |
|---|---|
| The running totals stay, and a replay only supplies the changes of an undo | 85, 104 and 197 of 300. The last includes refused reversals, which later runs skip. |
| The replay is the reserve's only source, and each count reserves only compensated units | 16, 21 and 25 of 300 |
| An undo charges all backlog sellers, and settles the losses' shortfall again | 3, 15 and 14 of 300 |
| Counts with only a gain are kept too, and compensations mark units before the reserved ones | 0, 1 and 1 of 300 |
| One claim for each undo, which first moves the compensated units to the gains that now meet them; voids by position | 0 of 1,000 each |

One difference is intended. If a real delivery arrives while a mistake hides an overrun, the undo finds those units in stock and writes no backorder for them.

Wrong guesses:

- A replay's balances were first the actual ones, reserve included. A reserve leaves the debt open, so every later gain met it again. They are now the function of sums.
- A void first took back the newest credits, as the slack had. A real delivery after the count then kept the gain covered.
- Reserving for each store in turn overshot: lowering one count's reserve changes what the later ones meet.

### A loss after a surplus is undecidable

Store 1 has a record of 30. Store 2 sells 34, of which 4 are backordered, and counts 0. Store 1 then counts 0.

1. Store 1's 30 units have gone to store 2's customers, and 4 customers wait. The balance is -4.
2. Store 2 had 4 unrecorded units. Store 1's goods have served all its other customers, the backordered ones included. The balance is 0.

No operation records a handover, so the logs are equal. The ledger answers -4 in every merge order: that withholds at most the backordered units, whereas 0 would sell them again.

## A void of a backlog sale

An undo charges a store at most its *backlog sales*. Those were the net sales of its backlogs, so a void after the heal did not lower them, and the void of a
connected sale in a cut did. A report already names the position of each earlier voided sale, so the shard keeps each store's last 64 backlog ranges. The sale's mode alone
would miss the sales before a lease expires. It is needed after a restore, though, whose backlog repeats connected sales, so a void records it.

## What failed in the first design

- The first reserve fell only by losses. A count of 100 reserved 2, and its correction to 0 left a balance of -4 instead of -2. The reserve is now also bounded by
  what counts have created since.
- A later loss in the same backlog was claimed in addition to the covered overrun, which compensated 4 units where 3 were ever missing. It now lowers that overrun.
- Each count reserved the whole open debt, which a reserve leaves open, so two stores' counts reserved it twice. A seeded simulation showed it.
- While claims were deferred after a restore, a covered overrun was dropped, because another store might bring the units. It now waits like a claim.
- The reserve was first decided only at the gain's merge: sell 24 of 18, count 2, and correct to 0 compensated 4 units, where 0.3.0 had 6.
- The last cleared gain included the units that its own count had just reserved, so a correction reserved and compensated them again: -18 instead
  of -12 (`corrected_count_erases_debt.py`). It now holds only the part that met no settled unit.
- Excluding only the reserved units fixed that scenario, but a random comparison of corrected with direct counts (`BackorderReserveTest`) still
  differed in at least 30 of 500 histories. A count and a correction had two formulas for the backorders without a reserve, and the count's,
  debt less reserve, was too low after a delivery. Both now use `countUnreservedBackorders`.
- A loss that only released the reserve, or that negative unlocated stock absorbed, still used up its backlog's deliveries, so 2 covered sales were
  compensated (fault seed 600089). A claim now includes only what the loss has taken from the balance.
- Deriving the hidden overrun from the final balance alone would compensate sales of the counted goods.

## Limits

- The sums do not say at which count a find was open, so a backlog with finds can reserve less in one report than in several.
- An undo does not evaluate a count again that 32 later counts of the item have followed.


## Later finds

| History | Cause | Fix |
|---|---|---|
| One report has a pickup and the void of a delivery (order seed 1022) | The void hid the pickup's credit, so 4 missing units had no claim | The report's revisions separate the two |
| Open orders leave a count below 0 | The report did not give the replaced book, so the gain repaid 4 backorders | `cleared` is that book, and the shard caps it by the gain |
| An order of 6 in a cut, a count of 0, and then a count of 6 | The first count had left the book at -6, so the second one's goods looked like a backorder's gain | `unfilled`, below |
| A shortfall outlasts the counts of its listed stores | Each count removed its entry, and only a new shortfall added one | Each change of the balance lists the lowest record, if none is listed |
| An undo reserves 2 units without any compensation (fault seed 1799557311000010) | `limitReserve` took the reserve for linear in a count's reservation | It searches for the reservation |
| One report has a gain that is reserved, and a loss that releases it (fault seed 1000146) | The reserve's net change was 0, so the claim took the whole loss from the backlog's deliveries: 19 units compensated for a decrease of 11. Staged reports of the same backlog were right. | The gains' reservations are left out of that change |
| One report has a correction that lowers an earlier cleared gain, and a new cleared gain (fault seed 1100582) | Their sum passed for goods, so oversold units became shortfall | The new stock of revisions and of new counts is computed separately |
| A loss of 10 at a balance of 3 | The loss and its shortfall both raised the found limit | The claim carries the first raise |
| A loss of 4, a delivery, and a later shortfall of 2 from a find (fault seed 1799559030000006) | The simulation's model took that shortfall for the covered loss's, and expected no raise of the found limit | In the model, a balance of 0 or more settles the loss |
| A loss while a restore still misses a store (disaster seed 1799555917000080) | Each review took the new shortfall for the restored state's, and numbered units after it | New shortfall ends that, as new debt does |

## Counts that find ordered goods

A negative book has two causes: sales beyond the record, and open orders whose goods a count has missed. Only the first makes a gain without goods.

| Option | Result |
|---|---|
| Report `cleared` without the ordered units | The shard also needs it as the record at the count, so a count below 0 repaid backorders. |
| A gain shows goods up to the ordered units | Rejected by a counterexample: with a record of 6, an order of 6 and 3 backordered sales, a count of 6 would repay those 3. |
| Report `unfilled` beside `cleared`: what the previous count left below 0, at most the ordered units and the deficit at each step since | Chosen. A correction revises it like the other effects. |

That `unfilled` was inferred from the book at each retained step, which was wrong in three ways (`UnfilledOrderTest`: 7 of 14 histories).

| Defect | Now |
|---|---|
| The previous count had expired, or the store was rebuilt | It is one of the record's sums. The shard keeps it for each store, and sends it back with the record. |
| A void between two steps raised the book, and backordered sales lowered it again | The store records with each return or void how many units fill the orders, and consecutive fills are one step. |
| A delivery covered the backordered sales first, although its goods are in the store | It fills the orders first. |

The highest book between two steps was the first idea, and fails twice: the void inside an order's edit raises the book for a moment, and the result
depends on whether the backordered sales precede the void. The store knows the kept units and the voided sale's position, so it records the decision.
A void that a salvage derives has no fill. There, only the book and the open orders bound `unfilled`.
