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

With [provisional losses](provisional-losses.md) and rebookings, `bin/stock-oracle 20 1 0` fails in this many of 1,400 histories. Those seeds were also used to find the causes, and the oracle has had two changes.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Before | 61 | 8 | 4 | 140 | 29 | 47 | 0 |
| After | 10 | 2 | 0 | 54 | 16 | 18 | 0 |

On the new seeds 700,000 to 700,059, without the variants, outcomes 1 to 3 fail in 26, 10 and 0 of 4,200 histories, and 194 have a balance that is too high at some step. Those were not shrunk.

The rest of this section describes the signed reserve alone.

`bin/stock-oracle 60 500000 0`: 4,200 histories, on seeds that the author of the rules did not run. A history can fail several outcomes.

Each cell has the failures at `03bfd161`, before the fixes, and at `8a1b3deb`. A profile has 300 histories.

| Profile | 1 oversell | 2 uncompensated | 3 false compensation | 4 balance | 5 reserve | 6 undo | 7 environment |
|---|---|---|---|---|---|---|---|
| `PLAIN` | 117, 4 | 20, 0 | 1, 0 | 191, 4 | 38, 1 | 0, 0 | 0, 0 |
| `NO_COUNT` | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `OWN_GOODS` | 36, 3 | 7, 0 | 0, 0 | 72, 6 | 17, 1 | 0, 0 | 0, 0 |
| `OWN_GOODS_THEFT` | 24, 5 | 5, 0 | 0, 0 | 50, 11 | 18, 0 | 0, 0 | 1, 0 |
| `OWN_GOODS_TYPO` | 23, 0 | 4, 1 | 3, 0 | 34, 5 | 11, 0 | 17, 6 | 0, 0 |
| `ORDER` | 88, 0 | 22, 0 | 0, 0 | 67, 0 | 118, 2 | 0, 0 | 0, 0 |
| `CHAIN_WIDE` | 64, 26 | 1, 0 | 0, 0 | 135, 70 | 11, 2 | 0, 0 | 3, 0 |
| `FLASH` | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `FALSE_FLAG` | 72, 35 | 15, 7 | 0, 0 | 149, 71 | 17, 8 | 0, 0 | 0, 0 |
| `THEFT` | 68, 9 | 16, 0 | 0, 0 | 155, 16 | 24, 2 | 0, 0 | 0, 0 |
| `TYPO` | 78, 5 | 21, 4 | 28, 3 | 136, 40 | 26, 13 | 37, 17 | 2, 0 |
| `TYPO_CHAIN_WIDE` | 66, 33 | 3, 3 | 8, 1 | 109, 78 | 21, 11 | 36, 16 | 1, 0 |
| `REBOOKING` | 98, 28 | 16, 4 | 25, 7 | 118, 29 | 22, 11 | 81, 59 | 2, 1 |
| `MIXED` | 37, 21 | 1, 0 | 15, 4 | 63, 37 | 26, 17 | 35, 26 | 2, 1 |
| **All** | 771, 169 | 131, 19 | 80, 15 | 1279, 367 | 349, 68 | 206, 124 | 11, 2 |

**Every outcome still fails.** Of the 27 named histories, 11 failed before and 1 after: a delivery that is counted, voided and booked again.
Two were rewritten in between: one whose sales were refused for lack of a slice, and one whose theft no log can tell from a handover.
The seeds below 1,020 gave these short failures on a build just before `f42a954a`; they were not replayed afterwards.

| History | Result |
|---|---|
| `adjust 0 10; distribute 1 5; distribute 3 7; sale 2 1; count 1; count 2; count 3` | A balance of 10 for 9 |
| `row 1 4; row 2 9; row 3 7; sale 3 7; false_in_hand 3 3; cut 2; sale 2 6; sale 3 5; heal 2; count 3` | 2 for -1 |
| `row 2 1; row 3 6; sale 2 3; shelf_sale 3 30; cut 3; in_hand 3 2; void 3; order 3 15; heal 3` | An overrun of 2 has no compensation. |
| `delivery 2 0 30; sale 1 6; count 1; undo 2` | 0 for -6 |

A false `goods_in_hand` within the found limit and true unrecorded goods leave the same log. The oracle expects the lower balance, so some of
`FALSE_FLAG`'s failures are a stricter reading than the manual's.

CI asserts the other named histories, and all outcomes for `NO_COUNT` and `FLASH`. It reports any other failure as skipped.
