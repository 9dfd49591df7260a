# K11: three limits of a flash sale

**Found by** a model that read [allocation.md](allocation.md) and [hub-overload.md](hub-overload.md).

## Five flash sales on one shard were not rationed

**Cause.** An imported item was rationed only if it had a quarter of its shard's sales of items that would sell out within an hour.

**Fix.** From format version 3, a hundredth is enough. The rows are `bench baskets --simulated --stores 30 --stock unlocated --cut-day 2 --seed 1`, which
replays a day in 60 s, so that thousands of ordinary items sell out within an hour.

| Least share | Baskets that borrow | Baskets refused in the cut |
|---|---|---|
| A quarter | 42.1% | 56.6% |
| **A hundredth** | 42.2% | 59.4% |
| None | 56.2% | 85.2% |

So a run on more than about 100 items of a shard is still deliberately not rationed. Its oversell stays within `oversell_limit`.

**Test.** `StandbyTest.unlocatedStockIsRationedOnlyIfFewItemsSellOut`, with 5 and 50 items. It used to require that ten flash sales are *not* rationed, which
is this bug. That case now has 200 items. All items are sold between two reports, because the model's clock would otherwise slow the sales below the threshold.

## A borrow visited every store

**Cause.** A store without a cell may hold an item's initial share, so each review of a borrow listed all sessions, three times.

**Fix.** An item with fewer units than stores gave its shares to a range of stores. A review now lists that range and the stores with a cell, in the same
order, so no result changes. A borrow of an item that every store holds still visits them all, if the pool cannot serve it.

**Test.** `ScarceBorrowTest`. Before, one borrow allocated 80 KB with 6,000 stores, and 7 KB with 30. The run with 6,000 emulated stores was not repeated.

## Units stay unsold with a third of the stores cut off: a limit of P2

**Cause.** A cut-off store may sell its whole slice: its own goods and its margin. The others may therefore sell at most the balance, plus `oversell_limit`,
less those slices. The default limit is a third of the stock, so with a third of the stores cut off, exactly their margins are stranded.

**No fix is possible** that keeps the margins, the default limit and the bound on oversell. Ending the margins of large slices
[was tried](allocation.md#margins), and raised false refusals from 4.5% to 7.7%. A higher default would weaken the bound for every item. The refusal names the cause, `held_elsewhere`.

**Proof.** Let the balance be *B*, the limit *L*, and the cut-off stores' slices *C*. In one history those stores sell nothing, and in another they sell *C*.
No message crosses the cut, so the connected stores sell the same *S* in both. P2 requires *S* + *C* − *B* ≤ *L* in the second, so *S* ≤ *B* + *L* − *C* in
the first too, and *C* − *L* units stay unsold. With *L* = *B*/3 and *C* = *B*/3 + margins, those are the margins. *C* is fixed before anyone knows which stores
will be cut off, so only smaller slices for all stores or a higher *L* change that. Either just moves the share of cut-off stores at which stranding begins.
It is therefore listed with the limits of the guarantees.

**Test.** `StandbyTest.connectedStoresSellAllThatTheOversellLimitPermitsWithAThirdOfTheStoresCutOff` shows that the bound is reached exactly: 294 units are sold,
the cut-off store then sells its 106, and the oversell equals the limit of 100. It replaces a test that expected 300, which P2 forbids.
