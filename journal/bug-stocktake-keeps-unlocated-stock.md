# Units that outlast a stocktake are in no list

**Found by** a tester (a model), with `stocktake_keeps_unlocated_stock.py`.

**Symptom.** 10 of 100 imported units were stolen before the first counts. After both stores had counted, the balance was still 100, and nothing told an operator.

**Cause.** Only gains lower unlocated stock. That is intended, because the units may be in a warehouse, but no list had the remainder.

**Fix.** `GET /v1/discrepancies` has the kind `unexplained_stock`, for an item with unlocated stock, a reserve, or handovers beyond the uncounted sales, once every open
store that carries it has counted it since its last adjustment. One flag in each cell records that. The list is computed when it is read, so a merge does no new work, and
a page visits at most 20,000 rows and cells.

A reserve is listed as soon as all carriers have counted once, although its customer may simply still be waiting. Requiring counts after the sale would need a time in each of 65 million cells.

**Tests.** `UnexplainedStockTest`, and the script.

**Cost.** A full read of the list takes one more query for each shard and 20,000 visits, so its last pages can be empty.
