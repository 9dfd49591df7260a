# An exported row deducts its orders twice

**Found by** a tester (a model), with `stock_export_import_deducts_orders_twice.py`.

**Symptom.** A store with 10 units and an open order of 4 was exported as 6. The import of that file left a record of 2.

**Cause.** An export has records, which exclude open orders. An import row is a count, from which the store subtracts them. The ledger does not know the orders, so the export cannot add them.

**Fix.** The import of a file with the export's header says so. The shard marks each row that still equals the store's record, and the store then logs it with its ordered units added.

Taking every row of such a file for a record was rejected: an export is also the natural form for a first stocktake, whose edited rows are shelf counts.

**Tests.** `ExportedRowTest`, and the script.

**What remains.** A row whose record has changed since the export is taken for a count, which is wrong by that change and by the orders. So is every row at a store of 0.4.0.
