# An earlier borrow's denial refused a sale that followed a delivery

- **Found by** a model, after the fix of [N72](bug-n72-late-marker.md).
- **Symptom.** A prefetch of an item without stock was sent twice over a slow link. A delivery and a sale followed before its answers, and the sale
  was refused as `exhausted`.
- **Cause.** A denial does not name its borrow. The store skipped one denial after an unanswered prefetch, and applied the second to the sale.
- **Fix.** From format version 3, a denial and a sold-out marker name the store's merged position. They refuse only a sale that began to wait at or before it.
- **Rejected.** A count of the unanswered borrows would be wrong, because the shard answers several queued ones with one directive.
- **Cost.** One more number in each such directive.
- **Tests.** `ShortageCauseTest.theDenialsOfARepeatedPrefetchDoNotRefuseASaleThatFollowsADelivery`, whose scripted markers now have that field, and
  `StandbyTest.recallsDenialsAndMarkersNameTheMergedPosition`.
