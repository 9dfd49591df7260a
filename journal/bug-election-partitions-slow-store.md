# On a slow link, an election partitions the store

- **Found by** an independent tester, a model, on real processes. **Open.**
- **Symptom.** At a round trip of 600 ms, 1 to 3 of 5 kills of the store's leader partitioned the store for about 2 s. Signups got a final 409
  `blocked_while_partitioned`. At 40 ms, none did.
- **Cause.** By reading, the round trip, the report interval and the notice interval have already shortened the inherited lease of 3 s. The rest
  can lapse before the new leader is elected, has connected to a hub, and has a reply.
- **Attempts.** None.
- **Test.** `known_issues/election_partitions_slow_store.py` is expected to fail.
