# Another chain's cursor skipped operations

- **Found by** an independent tester, a model.
- **Symptom.** A cursor of `sources=1-450` from a chain with 20 sales got 5 of a new chain's 25, and no error.
- **Cause.** A cursor named no chain, and only the hub's entries are checked for continuity.
- **Fix.** A cursor has the encryption of 0 under the hubs' gift-card key cipher, whose secret never changes. Another value gets 400. A cursor without one is accepted, and gets it.
- **Rejected:** the chain id of the backup, which a hub of a chain without a repository does not have.
- **Cost and limits.** 12 characters a cursor. A foreign cursor of 0.4.0 is not detected, nor any at a node that lacks its `hub-secret.json`.
- **Tests.** `FeedTest.cursorOfAnotherChainIsRefused`, `FeedCursorTest.cursorWithoutAChainIsAcceptedAndThenBelongsToThatChain`.
