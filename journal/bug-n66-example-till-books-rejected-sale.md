# N66: the example till booked a sale that it had reported as rejected

- **Found by** an independent tester, a model.
- **Symptom.** With a retired token, the till printed `unauthenticated`. Its next start booked that sale, and then the same basket
  again.
- **Cause.** It kept a write pending after any 401 or 403, even of its only attempt. By reading, it made the opposite mistake for a
  404: a wrong URL deleted a pending write whose outcome was unknown. `TillClient` threw for a 404 after an unanswered attempt.
- **Fix.** Only the statuses that hold for earlier attempts too are final. Another status rejects a first attempt, and otherwise
  leaves the outcome unknown.
- **Tests.** `TillIntegrationTest.pythonExampleNeverBooksASaleThatItReportedAsRejected` and
  `pythonExampleKeepsAPendingWriteThroughAWrongTokenAndAWrongUrl`; `TillClientTest.wrongUrlAfterALostReplyIsAnUnknownOutcome`.
- **The same for `upgrade_incomplete`,** found by the same tester: a stalled node applied the first attempt after the upgrade, and
  the till had rung the basket again without `goods_in_hand`. A store at version 1 cannot record that rejection. So after an
  unanswered attempt the example voids the sequence, and `TillClient` returns `Unknown`. Tests:
  `pythonExampleVoidsAnUnansweredWriteThatNeedsAnUpgrade`, `incompleteUpgradeAfterALostReplyIsAnUnknownOutcome`.
