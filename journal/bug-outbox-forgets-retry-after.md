# The outbox forgot a `Retry-After`, and could overlook a new action

- **Found by** a reviewer and a tester, both models, by reading.
- **Symptom.** (1) A node that loaded a snapshot ignored the `Retry-After` of a failed action that an operator had resolved. (2) A new action could wait until the number of pending ones changed again.
- **Cause.** (1) The time was derived from the open actions. (2) The leader compared the number of pending actions with that of the ids it knew, which can include an ended one.
- **Fix.** (1) The snapshot has the time. (2) The leader compares a count of additions.
- **Cost.** A `Retry-After` that a clock far ahead has stamped now outlasts snapshots. It pauses nothing, but hides those of later ended actions.
- **Tests.** `OutboxTest.retryAfterOfAResolvedActionAppliesAtNodesThatLoadASnapshot`. The second was not reproduced, and has no test.
