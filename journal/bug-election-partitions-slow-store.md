# On a slow link, an election partitions the store

- **Found by** an independent tester, a model, on real processes. **Fixed.**
- **Symptom.** At a round trip of 600 ms, 1 to 3 of 5 kills of the store's leader partitioned the store for about 2 s. Signups got a final 409
  `blocked_while_partitioned`. At 40 ms, none did.
- **Cause.** By reading, the round trip, the report interval and the notice interval have already shortened the inherited lease of 3 s. The rest
  can lapse before the new leader is elected, has connected to a hub, and has a reply.
- **Partial fix.** After a reply that took a report interval or longer, the leader sends its notice at once. At 600 ms, 1 of 20 elections then
  partitioned the store, against 6 of 15 before. At 800 ms, 6 of 10 still do.
- **Cost.** Two messages within the store for each such reply.
- **The remaining cause.** Followers had since been given a connection to their gateway, but first dialed it 30 s after their start. A leader that had just
  restarted needed a handshake of three round trips. On real processes at 800 ms, five elections refused 0, 0, 25, 25 and 25 of 30 signups: the first two
  leaders had not restarted. The simulated network has no handshakes, so `ElectionLeaseTest` adds them.
- **Fix.** A follower with a lease dials within 500 ms of its start, or of a change of its gateway. After a heal, it still waits for the 30 s timer, so
  a storm has no more handshakes than before.
- **Result.** Of 300 signups in ten simulated elections at 600, 800 and 1,000 ms, none is refused. Each of the three cases failed before.
- **Limit.** The lease of 3 s must cover two round trips, a report interval and the election. An election can still partition a store with a round trip above 1 s,
  which exceeds the borrow timeout too.
- **Tests.** `HubLinkTest.theInheritedLeaseOutlastsThreeRoundTripsOfASlowLink`, `ElectionLeaseTest` and `regressions/election_partitions_slow_store.py`.
