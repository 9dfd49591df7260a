# On a slow link, an election partitions the store

- **Found by** an independent tester, a model, on real processes. **Open.**
- **Symptom.** At a round trip of 600 ms, 1 to 3 of 5 kills of the store's leader partitioned the store for about 2 s. Signups got a final 409
  `blocked_while_partitioned`. At 40 ms, none did.
- **Cause.** By reading, the round trip, the report interval and the notice interval have already shortened the inherited lease of 3 s. The rest
  can lapse before the new leader is elected, has connected to a hub, and has a reply.
- **Partial fix.** After a reply that took a report interval or longer, the leader sends its notice at once. At 600 ms, 1 of 20 elections then
  partitioned the store, against 6 of 15 before. At 800 ms, 6 of 10 still do.
- **Cost.** Two messages within the store for each such reply.
- **Not tried.** Followers could keep a connection to a hub, which would save the new leader its handshake.
- **Tests.** `HubLinkTest.theInheritedLeaseOutlastsThreeRoundTripsOfASlowLink`. `known_issues/election_partitions_slow_store.py`, at 800 ms, is
  expected to fail.
