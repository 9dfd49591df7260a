# Trims kept an overloaded shard overloaded

**Found** by a model, with a temporary variant of `bench hub --stores 900 --shards 1 --load-divisor 8 --backlog 240000`. Each of 150 backlogs had a count of every item. In half of them it preceded
the sales, and set a third of the records to 0.

**How it showed.** The storm had not ended after four and a half minutes, and was stopped. Connected stores lost their leases from its first seconds on. A new epoch without a backlog took 50 to 80 ms, and an expiry
up to 100, against about 1 ms in an ordinary storm. Each lost lease thus caused work that lost others.

**Cause.** The losses took thousands of items' slices above their oversell limits. Every review of such an item trimmed it: it visited each recalled store, and sorted all holders twice. A change of a
store's mode reviews all watched items that it holds, and each acknowledgement reviews its item again. Once the recalls were overdue, they no longer counted as expected, so no trim ended early.
Trims were 59% of the ledger's thread.

**Fix.** With more than 64 recalls of an item in flight, only 64 in n commands trim it, as for the [other long steps of a review](ledger-scale.md). The others request a pass. The last 64 acknowledgements
all trim. Without any recall in flight, only the holders that have standby units are sorted, which changes no result.

**Test.** `LedgerCostTest.aLateAcknowledgementOfATrimDoesNotVisitEveryStore` fails without the first change. The second has no test of its own. The same storm, once and on busier cores, was merged after 61 s,
with 4 lost leases and a clean audit. Trims were 10% of the thread in its last 20 s.

**Cost.** A further decrease of an item with many recalls in flight is trimmed up to one round trip of those recalls later.

**Left.** A backlog's sale beyond its record reads every later count of that item from the record file. That was 16% of the thread, and grows with the number of stores that have counted.
A backlog took 230 ms at the end of this storm. Nothing was tried, and no larger storm of this kind was run.
