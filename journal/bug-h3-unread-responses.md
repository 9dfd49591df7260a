# H3: unread responses exhausted the heap

- **Found by** an independent tester, a model.
- **Symptom.** 18 connections that pipelined large reads and read nothing ended a store's leader with `OutOfMemoryError`.
- **Cause.** Each connection could hold 128 responses, and no limit counted their bytes.
- **Fix.** A connection holds one response ([C3](bug-c3-pipelined-requests.md)). `ResponseBudget` limits the unsent ones of all
  connections, separately for reads, writes and requests without an API token, so that stalled readers refuse no sale.
- **Cost.** While a class is full, its responses above 4 KiB become 429, or 503 `outcome_unknown` for a write.
- **Test.** `HttpServerTest.limitsUnsentResponsesAndRecovers`.
