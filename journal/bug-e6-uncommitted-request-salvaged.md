# E6: a salvage booked a request that never committed

**Found by** an independent tester, a model, on real processes.

**Symptom.** After an ordinary election the audit failed, and the salvage booked a sale whose till had got 410. After a crash
of the leader, it booked a gift-card payment that the till had abandoned, and overdrew the card.

**Cause.** Every truncated entry counted as possibly acknowledged, and a 410 or 413 left no trace that could end the doubt.

**Fix, in part.** A deposed leader that is still running knows that it answered none of its uncommitted entries, and does not
save them. From format version 3, a 410 or 413 to a till is recorded in `RecentConflicts`, like a 422.

**Still open.** The leader *crashes* with the entry, the till neither repeats nor voids the request, and the store would
refuse it by the time that node returns. The disks are then the same as after a crash just past the acknowledgement,
followed by an undetected rollback of the follower, where the request must be kept. Only an fsync of the commit index
before each answer would separate the two. That doubles the fsyncs on a sale's path, and was not tried.

**Cost.** These rejections share the 16,384 entries of `RecentConflicts`.

**Tests.** `ForkTest.aDeposedLeaderDoesNotSaveAnEntryThatItKnowsToBeUnanswered` and
`TillLimitTest.aRejectionWithoutAnOutcomeIsRecordedFromVersion3`. The open case is the expected failure
`TruncatedRequestsTest.anAbandonedSaleOfACrashedLeaderIsNotBooked`.

**Failed attempt.** In e526a81a, a leader whose commit stalled wrote a marker, and dropped those entries after a crash. The scenario
passed. A model that tested it had the peers acknowledge the retry, and rolled both back: the marked node dropped the sale's last
copy, and the audit passed. It was reverted.
