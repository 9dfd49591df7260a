# A suspension refused sales that the healthy shard could serve

- **Found by** an independent tester, a model, on real processes. It is a regression of the fix of [N64](bug-n64-partitioned-cause-of-live-shard.md).
- **Symptom.** Shard 1 had no quorum, and the store sold a standby unit of shard 2 once a second. Of 32 valid gift cards of shard 2, 9 got a final 409.
- **Cause.** Each standby sale suspended the session for at least 1 s, and `Coverage` allowed no borrow from a session that is not live.
- **Rejected.** Removing that delay alone would still refuse the sales that wait at the suspension, or arrive before the next epoch.
- **Fix.** The leader lists the suspended shards that still answer in `Attempt.suspended_shards`, and their keys remain borrowable. A waiting sale
  cancels the delay of all suspended sessions, and borrows in the new epoch, within its own timeout. A sale within the whole slice does not wait
  for a suspended session.
- **Cost.** Such a borrow takes one more round trip and one more commit, so it times out at a round trip of about 500 ms or more. The delay no longer
  limits the rate of new epochs while sales exceed their whole slices, not even while a backlog is being staged. The effect on a storm was not measured.
- **Later fix.** A new leader [did not know of a suspension](bug-election-forgets-suspension.md).
- **Tests.** `ShardOutageTest.aSaleBorrowsInTheEpochAfterASuspension`. The tester's scenario passes on real processes.
