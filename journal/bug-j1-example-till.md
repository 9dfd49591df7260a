# J1: the example till lost or doubled a sale

**Found by** an independent tester, a model.

**How it showed.** After its journal was deleted, `examples/till.py` printed `sale 1 accepted` for a basket that the store
never booked. After a timeout and a change of `--till`, it booked one sale twice.

**Cause.** The counter restarted at 1, and an equal basket under an equal identity is a retry, so the store replayed the first
receipt. The journal did not save the till's name with a pending request.

**Fix.** Each request is saved with its till and a unique `reference`. A reused sequence is then an `idempotency_conflict`, or a
410, and never a replay. The till reads `last_sequence`, skips 100 numbers and sends the request again.

Reading `last_sequence` only when the journal is new was rejected: it misses a journal that was restored from an old copy.
Reading it before every request would keep the till from saving a request while the store has no leader.

**Cost.** 36 bytes of reference in each of the example's requests.

**Tests.** `TillIntegrationTest.pythonExampleBooksEachSaleAfterItsJournalIsLostOrRolledBack` and
`pythonExampleResendsAWriteUnderItsOriginalTillName`.
