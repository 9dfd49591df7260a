# A refilling hub stalled the feed

- **Found by** an independent tester, a model.
- **Symptom.** A hub node that had lost its disk copied 50,000 sales at 1 Mbit/s. For a minute it answered with empty last pages, so `FeedClient` stayed there.
- **Cause.** The feed read the local archive, however far behind. A node that kept its disk through a long outage did the same.
- **Fix.** A node marks its part if it is refilling, or has yet to reach a consumer's position that a peer has passed. The endpoint then asks the other hubs,
  and uses the marked part only if none has a better one.
- **Rejected:** failing the read, which stops the feed while all three hubs refill.
- **Cost.** Such a page crosses the link between the hubs. A stale read stays local.
- **Test.** `FeedTest.hubWhoseArchiveIsBehindServesAnotherHubsOperations`.
