# Open: a move of the hubs can rewind a feed cursor

- **Found by** a model, by reading, and confirmed in the simulation.
- **Symptom.** After a move that lost nothing, a cursor gets 409 `ledger_restored` if one hub's archive was behind it. The consumer rereads entries.
  With equal archives, the cursor is kept.
- **Cause.** `Restores.recordArchivedPositions` takes the lowest position of all trusted nodes, because a
  [rolled-back store](bug-i3-feed-after-repair.md) can upload other operations beyond it.
- **Not attempted.** The highest position would be enough only once every trusted node has it, and a consumer may ask before then.
- **Tests.** `RestoreKnownIssuesTest.moveKeepsAFeedCursor` passes. `moveKeepsAFeedCursorAlthoughOneHubsArchiveLags` is expected to fail.
