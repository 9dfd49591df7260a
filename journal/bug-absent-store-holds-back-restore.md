# After a restore, any absent store held back all compensations and gift cards

- **Found by** independent testers, models, on real processes.
- **Symptom.** (1) A store that had never connected, or was cut off long before the loss, deferred every overrun's compensation without a bound, and stopped all older gift
  cards. (2) Retiring an awaited store with `--force` let a card pay twice. (3) A card that was blocked in a cut, and merged in a repository outage, was unknown as blocked after the restore.
- **Cause.** Nothing recorded which stores the lost ledger could have served, so the shard assumed all. A forced retirement counted as a report. Only the blocking store knew its block.
- **Fix.**
  1. `Reconnections` records the inactive stores. A reconnection is confirmed by the repository or by a witness before its store gets a card. Every directive carries the index of a
     reconnection that is not backed up, so a store that has sold the reconnected store's delivery reveals it too.
  2. For an awaited store, all claims wait 30 s. After that only those wait whose key shows a lost grant, or an overrun beyond the unsettled cuts.
  3. Cards wait for a store that was retired by force until it reports or is declared lost.
  4. A block from a cut goes to three witnesses.

## Options

| Option | Verdict |
|---|---|
| Await only the stores that were live at the end of the log | Tried earlier: a store reconnected in an outage, and a card paid twice. |
| No card for a reconnected store until the repository has that | Safe, but an outage then stops cards at every store that heals. It remains the rule if no witness is connected. |
| Each card's grant waits for its upload | Would narrow the wait to single cards, but only with a quorum of witnesses for outages, because a restore cannot tell an outage from the loss. Each first payment would take an upload. Rejected by reasoning. |
| Compensate everything after the grace period | Backorders a customer whose goods are in an absent store's lost delivery. |
| **Witnesses that the restore awaits anyway** | Chosen. It needs no quorum. |

**Wrong guess:** that a lost credit reaches another store only by a grant. Roaming allowances pass on earned points without one, and
`debtInTheRepositoryThatLostPointsRepaidHidesNoOverdraft` got a debt of 9 for 4. So accounts keep waiting for an awaited store.

- **Cost.** One upload for each reconnection. A card payment just after one waits for that upload or for a witness's round trip. Three more stores keep each such block.
  The store's state and the session protocol have new fields, from version 5.
- **Open.** A store that was connected at the loss and stays absent still stops the older cards, and the doubtful compensations. No disk that the hubs can reach
  shows what it has spent or booked.
  For an account, take a store that was cut off before the loss and redeems 9 points, and a restored balance of -10 with its compensation. In one history, the absent store had reported
  points that raised the balance to 5, which reached the allowance, so the overrun is 4. In the other it had not, and an older allowance paid, so it is 9. Compensating at once whenever
  the redeeming store was inactive was examined and not built: allowances travel without a session, and no store records which page it has spent.
- **Tests.** `AbsentStoreRestoreTest`, `regressions/unconnected_store_defers_compensations.py`. `HubRestoreTest.grantOfTheLostTailThatIsGrantedAgainIsCompensated` and
  `LossyRestoreDecisionTest.compensationNamesACardThatWasSpentUnderBothLedgers` required the second payment after `--force`. They now assert its refusal, and reach the
  same compensation by declaring the store lost and salvaging its disks later.
- **Review.** Another model judged both changed tests as strict, and found two regressions: [a rebuilt witness](bug-rebuilt-witness-lets-card-pay-twice.md) and [a connected sale](bug-restore-backorders-connected-sale.md).
