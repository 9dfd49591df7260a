# An oracle for the stock rules

**Problem.** [No check could see a wrong stock rule](bug-checks-trust-the-ledger.md). A model that did not write the rules built
[the oracle](../docs/simulation.md#the-stock-oracle) from the manual and the seven outcomes, before the rules were changed.

## Design

Its one idea is that counts are no events: goods less waiting customers is the right balance, whatever anybody counts. So a history without
thefts and unbooked deliveries has one exact balance after every step, and needs no formula.

| Question | Choice | Rejected |
|---|---|---|
| Logs that fit two physical histories | Bounds. A theft may leave the balance higher and an unbooked delivery lower, until a count reveals it while no goods have moved without a request. An open mistake widens both bounds. | One expected value, which no rule could meet. Named histories still pin one. |
| When a waiting customer gets another store's goods | A separate random step, so both `sale; count` and `sale; ship; count` occur | At the sale, as in the prototype: that hides a seller's count that frees promised goods. |
| Cost | All histories of a seed share its cuts, and run as 70 items of one chain. A store is one node without Raft. | A chain for each history. Shrinking does use that when it removes a cut. |
| Outcome 1 and true finds | A receipt's find excuses an oversell up to `found_limit`, but not a wrong balance. | The first version excused none, which is stricter than the outcome. |
| One bug masks the others | Profiles without counts, and with connected sales only from the own shelf | Ten general profiles: 64% of plain histories failed by a seller's count alone, and overruns were rare. |

A seed takes about 6.5 s of CPU time. `StockOracleTest` takes 8 to 20 s.

**Not modelled:** node faults, restores, sales before a cut is detected, returns, order edits, weighed items, negative adjustments, and an adjustment
that is reversed and booked again. The 300 stores are idle but for three. The void and the new booking of a delivery are sent back to back, and a
compensation between the two fails outcome 3. The bounds have not been shown to be attainable all at once.

## Failures

`bin/stock-oracle 60 500000 0`: 4,200 histories, on seeds that the author of the rules did not run. A history can fail several outcomes.

