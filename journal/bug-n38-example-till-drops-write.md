# N38: the example till dropped a pending write after a lost journal

**Found by** an independent tester of the fixes, a model.

**How it showed.** The first request after a lost journal timed out. The next start got `idempotency_conflict`, and deleted it.

**Cause.** [J1](bug-j1-example-till.md)'s fix renumbered only new requests.

**Fix.** A pending request is renumbered too, in one transaction.

**Test.** `TillIntegrationTest.pythonExampleBooksEachSaleAfterItsJournalIsLostOrRolledBack`.
