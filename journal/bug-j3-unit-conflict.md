# J3: a row with another unit made an import partial

**Found by** an independent tester, a model.

**How it showed.** A product file with one row whose item had another unit passed `--dry-run`. The import then failed,
with the rows of the other shard applied.

**Cause.** A shard refused its whole command for that row, and the commands of an import commit separately.

**Fix.** The row is skipped and counted as differing, like that of any other existing item.

**Cost and limits.** Format version 3.

**Test.** `RepeatedImportTest.aRowWithAnotherUnitIsSkippedAndNotRefused`.

**Changed test.** `HubApiTest` asserted the 409 that made the import partial. It now asserts that the row is counted as differing,
and changes nothing.
