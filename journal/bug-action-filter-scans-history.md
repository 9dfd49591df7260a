# A filter of the external actions scanned all of them

- **Found by** a model, in the [review of the limits](limits-review.md).
- **Symptom.** By reading: `GET /v1/external-actions?is_resolved=true` read every action ever recorded in one task of the ledger's event loop, if few matched.
- **Fix.** A query scans 4,096 actions, or its limit, and the API continues until it has a match or the end.
- **Test.** `RecordStorageTest.aFilterThatMatchesNoActionScansOnlyAPartOfThemInOneQuery`.
- **Cost.** A filtered page can be short although more follow, and needs a round trip for each 4,096 actions.
