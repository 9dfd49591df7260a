# C5: two spellings of a barcode acted as two items

Found by independent testers, models. It had four causes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A product file with the column `On Hand` made two items of a UPC-A and its UPC-E, and a block missed one | `ProductTable` took any such file for an export, in which the two may be separate items | An export is recognized by its further columns | `CsvImportTest.takesTwoFormsOfAUpcAsOneItemInAnotherFileWithOnHand` |
| A demand file with two values under the two forms was accepted | The import did not know which form is the item | It fetches the skus, as the stock import does | `CsvImportTest.rejectsConflictingDemandUnderTwoFormsOfAUpcAndKeepsAnUnknownSku` |
| `DELETE /v1/pending-deliveries/{sku}` kept the lines with another spelling, which were later booked | It compared text | From format version 3, it matches every spelling | `PendingDeliveryTest.aDiscardCoversEverySpellingOfTheBarcode` |
| Two concurrent requests created a UPC-A and its UPC-E as two items | The forms belong to different shards, and the lookup was not atomic with the creation | From format version 3, a creation first claims its form at the UPC-A's shard, and uses the form that won | `ItemIdentityTest.concurrentCreationsUnderTwoFormsOfAUpcMakeOneItem` |

Creating every UPC under its UPC-A needs no claim, but would rename an EAN-8 that happens to be a valid UPC-E.

**Cost.** A demand import first lists all items. A request that creates UPCs takes one more query and commit at each shard
concerned, and a shard keeps the claim of each UPC that was created under another form than its UPC-A.

**Changed test.** `keepsTwoFormsOfAUpcApartInAnExport` used a header that no export has. It now has an export's columns.
