# The open orders of a lost store stayed sold

- **Found by** a tester, a model.
- **Symptom.** After `store retire --lost`, nothing could void the store's orders, so their units stayed in `sold`.
- **Cause.** Only a running store voided its orders at its retirement.
- **Fix.** `GapBooker` appends a void for each open order of a retired store. A void that a gap or a found disk has too counts once.
- **Cost.** The last step of such a retirement reads the store's orders from its history.
- **Tests.** `RetiredOrderTest`. The retired stores of `OrderSalvageTest` required that their orders stay sold. They now require the counted quantity and no sold unit, which
  a count that misses an order still fails.
- **Open.** An order that precedes a sealed gap stays sold. One history voids it in that gap, and another voids an equal sale there. The shard has the same sums of both, and no hash,
  so a void would credit the first twice.
