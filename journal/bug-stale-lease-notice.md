# A paused follower extended a lease from a stale notice

- **Found by** a model, from an untried lead, and reproduced on real processes. An independent tester, a model, found it too.
- **Symptom.** A store's nodes were paused for 5 s while its link failed. Two resumed and elected a leader, whose outcomes said `connected` for
  another 2.5 s, although the 3 s lease had ended.
- **Cause.** `Leases.applyNotice` added a notice's remaining time to the time at which the follower read it.
- **Fix.** A follower acknowledges each notice with its monotonic time. From that, the leader dates the next notice with a lower bound of the
  follower's clock, and the follower counts from that date.
- **Cost.** Two optional fields between a store's nodes. A node's first notice to each peer grants no lease, so a second election within 500 ms
  can begin a new epoch. A notice from or to release 0.2.0 works as before.
- **Tests.** `HubLinkTest.aNoticeThatAPausedFollowerReadsLateDoesNotExtendTheLease` and `regressions/late_notice_renews_lease.py`.
