# C4: connections without a token stopped a store's tills

- **Found by** an independent tester, a model.
- **Symptom.** One client opened 4,096 silent connections to each node of a store. Every new till connection got 429.
- **Cause.** `HttpServer` gave its slots to whoever connected first.
- **Fix.** At the limit, `ConnectionSlots` closes the oldest connection that has not used a till, read or admin token. The
  metrics token protects no connection, because every node accepts it.
- **Cost.** At the limit, a client can lose a connection before its first request, or a scraper its idle one.
- **Test.** `HttpServerTest.evictsAConnectionWithoutAnApiTokenAtTheLimit`.
