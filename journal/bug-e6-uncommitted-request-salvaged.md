# E6: a salvage booked a request that never committed

**Found by** an independent tester, a model, on real processes.

**Symptom.** After an ordinary election the audit failed, and the salvage booked a sale whose till had got 410. After a crash
of the leader, it booked a gift-card payment that the till had abandoned, and overdrew the card.

**Cause.** Every truncated entry counted as possibly acknowledged, and a 410 or 413 left no trace that could end the doubt.

**Fix, in part.** A deposed leader that is still running knows that it answered none of its uncommitted entries, and does not
save them. From format version 3, a 410 or 413 to a till is recorded in `RecentConflicts`, like a 422.

A leader whose commit stalls for 100 to 200 ms writes `raft-stall`, and deletes it before it applies another entry. After a crash, it
still saves and retries the entries that this marker covers. It drops one only if the store refuses it while connected and not
superseded.

**Failed attempt.** In e526a81a, the node dropped the marked entries without a retry. A model that tested it had the peers acknowledge
the till's retry, and rolled both back: the marked node dropped the sale's last copy, and the audit passed. It was reverted.

**Regression.** A model that tested the marker found that fsyncs of 120 to 200 ms counted as stalls, so that the marker's own fsyncs halved the
throughput and caused elections. A stall must now also last four times the leader's slowest recent fsync, and its disk must be idle.

**What no fix can separate.** Let both peers acknowledge the retry during a cut, roll both back, and then sell the goods again. All disks
and the hubs are then the same as if the till had abandoned the request. The request is dropped in both cases. That loses a sale whose two
acknowledging disks are gone, like every other sale of that branch, whereas booking it overdraws a card after one crash.

**Still open.** The node crashes before the marker is written, or holds the entry as a follower. Its disk is then the same as after a crash just
past the acknowledgement, followed by an undetected rollback of one peer, where the request must be kept. For a leader, an fsync of the commit
index before each answer would separate the two. That doubles the fsyncs on a sale's path, and was not tried.

**No fix keeps every acknowledged sale.** Even that fsync would prove only that this node did not answer. In
`aCrashedLeadersRefusedSaleSurvivesTheRollbackOfBothPeersThatAcknowledgedIt`, the leader runs exactly as in the open case, so its disk is the same under any
protocol. Its peers acknowledge the till's retry during a cut, and are rolled back, so no other disk and no hub has a trace of it. Any rule that
drops the abandoned sale therefore drops this sale's last copy. Only the till knows which case it is, and its retry or void already ends the doubt.

**Cost.** These rejections share the 16,384 entries of `RecentConflicts`. The commit that ends a stall waits for a directory sync.

**Tests.** `ForkTest.aDeposedLeaderDoesNotSaveAnEntryThatItKnowsToBeUnanswered`, `TillLimitTest.aRejectionWithoutAnOutcomeIsRecordedFromVersion3`,
and the tests with a stall or slow disks in `TruncatedRequestsTest`. The open case is its expected failure `anAbandonedSaleOfACrashedLeaderIsNotBooked`.
