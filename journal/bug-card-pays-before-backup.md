# A gift card paid before its issue was backed up

- **Found by** an independent tester, a model, in a soak and then with a script on real processes.
- **Symptom.** A preprinted card was issued in the first seconds of a repository outage, and paid 300 at another store. After a restore the
  issue's retry got 409, and the card had a debt of 300.
- **Cause.** `Intents` registered and funded the key when it decided, and held back only the decision. Borrows, look-ups, loads, transfers and
  roaming allowances all saw the key. A signup likewise released parked points.
- **Fix.** An acceptance only reserves the key. The release of its decision, which follows the backup, creates it. Other signups, issues and imports
  treat a reserved key as existing. An issue that a lossy reset returns still creates its card at once, because stores may have spent it.

| Option | Verdict |
|---|---|
| Withhold the key in each reader | Every present and future reader needs the check. |
| Stage the whole decision, like an import | It would depend on commands between the intent and its release, which a restore may lack, so a restored shard could decide differently. |
| Decide at once, and create the key at the release | **Chosen.** |

- **Cost.** A key is unknown to other stores for one upload longer, as it already was to its till. A snapshot has one more list. One of
  format version 4 has none, and its held acceptances find their keys registered.
- **Tests.** `HeldOutputsTest.cardPaysOnlyOnceItsIssueIsBackedUp`, `signupAdoptsParkedPointsOnlyOnceItIsBackedUp` and `importSkipsTheCardOfAHeldAcceptance`.
