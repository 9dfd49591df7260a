# N5: a negative record was not listed when unlocated stock ended

**Found by** an independent tester, a model.

**How it showed.** Store 1 sold 4 of 10 unlocated units, and store 2 then counted 10. `GET /v1/recounts` omitted the
record of -4.

**Cause.** The condition was tested only when the record's own store reported a change.

**Fix.** From format version 3, a count, an import or a removal that ends an item's unlocated stock tests every store's
record.

**Cost.** One visit of each store at that moment.

**Test.** `StockRecordTest.aNegativeRecordIsListedWhenUnlocatedStockEnds`.
