# C5: two spellings of a barcode acted as two items

Found by independent testers, models. It had four causes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A product file with the column `On Hand` made two items of a UPC-A and its UPC-E, and a block missed one | `ProductTable` took any such file for an export, in which the two may be separate items | An export is recognized by its further columns | `CsvImportTest.takesTwoFormsOfAUpcAsOneItemInAnotherFileWithOnHand` |
| A demand file with two values under the two forms was accepted | The import did not know which form is the item | It fetches the skus, as the stock import does | `CsvImportTest.rejectsConflictingDemandUnderTwoFormsOfAUpcAndKeepsAnUnknownSku` |
| `DELETE /v1/pending-deliveries/{sku}` kept the lines with another spelling, which were later booked | It compared text | From format version 3, it matches every spelling | `PendingDeliveryTest.aDiscardCoversEverySpellingOfTheBarcode` |

**Cost.** A demand import first lists all items.

**Changed test.** `keepsTwoFormsOfAUpcApartInAnExport` used a header that no export has. It now has an export's columns.
