# G2: a retirement lost acknowledged issues and deliveries

**Found by** independent testers, both models.

**Symptom.** `store retire` succeeded while gift-card issues were in flight, and some acknowledged issues never reached the
history. It also succeeded for a store with pending delivery lines, which were then never booked.

**Cause.** A shard may decide an intent after it has sent the retirement. The store logged that outcome beyond its retirement
position, which it reports only once it is archived, so the command saw a complete history and stopped the nodes. Nothing looked at
the pending lines.

**Fix.** From format version 3 on, a decision moves the retirement position, so the report that acknowledges it includes its
outcome. The command waits until the store has acknowledged every directive, which `GET /v1/stores/{store}` shows as
`pending_directive_count`. It refuses to retire a connected store with pending lines. If a store that was cut off turns out to have
some, the command fails after the retirement, and `--lost` books them.

**Cost.** The operator's machine must reach the store for a plain retirement.

**Tests.** `RetirementCompletionTest` and `LocalOperationsTest.retirementWaitsUntilThePendingDeliveryLinesAreResolved`.

## Forced retirements and lost stores

**Symptom.** `store retire --lost` exited 0 and left lines of unknown items unbooked. The audit passed while a store that was retired
by force had unreported sales, and so did a resync after a restore had lost that store's late report.

**Cause.** No check read `awaits_final_report`, and `PendingLineBooker` did not report the lines that it skipped.

**Fix.** A hub's audit has `unreported_stores`, and a retired store's salvage status has `pending_skus`. Either makes `escrow audit`
incomplete. A salvage or resync of all stores names the former, and `store retire --lost` the latter, and they exit 1.

**Cost.** The audit reads the block headers of each retired store. A line with a wrong sku cannot be dropped after the retirement:
its item must be created, and the record cleared with `import stock`.

**Tests.** `SalvageLimitsTest` and `UnreachableStoreTest.forcedRetirementIsNamedUntilItsOperationsAreBooked`.
