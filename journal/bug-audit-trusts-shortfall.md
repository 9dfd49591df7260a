# The audit passes when an overrun is booked as shortfall

**Found by** a reviewer (a model), by reading. It is what [the audit's comparisons of compensations](bug-checks-trust-the-ledger.md#the-audit) left open.

**Symptom.** With a planted bug that booked every overrun as shortfall, a cut sold 12 of 10 units, nobody was compensated, and the audit passed.

**Cause.** The audit required each missing unit to be debt or shortfall, but took the shortfall from the ledger.

**Fix, in part.** The history has a new sum for each item: the units that can be missing without a compensation. A shortfall beyond that sum and the counts' losses is a difference. A checkpoint keeps the sum.

**Tests.** `CompensationAuditTest`. The planted bug now fails the audit, and each run of the oracle ends with an audit, which passed on all its histories.

**Still open.** The sum covers the item's whole history, so it stops binding once the item has had more losses than the overrun. The check is skipped where the ledger has causes that no history shows: a hub adjustment,
a restore, a move, a rebuild or a salvage. An exact check needs each shortfall to name its operations, as a compensation does. That was not attempted: claims pass their decreases to other stores' claims, and would have to pass the positions too.

**Cost.** An audit adds to one more table for each write-off and each draw in hand, and reads one more field of each item on the event loop. Neither was measured.
