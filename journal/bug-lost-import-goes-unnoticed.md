# A repository's lost import went unnoticed

- **Found by** a model, as an open case of [an earlier fix](bug-lost-log-goes-unnoticed.md).
- **Symptom.** The repository lost its newest objects with an import of accounts, and every store had had an election. The restore counted as lossless.
- **Cause.** A store commits the backed-up index only with a directive, and that import caused none.
- **Fix.** After it has run staged commands, a shard sends an empty directive to three witnesses.
- **Cost.** Three directives for each upload that releases such commands.
- **Test.** `IncompleteRepositoryTest.aStoreRevealsALostImportOfAccountsAfterAnElection`.
- **Open.** A write that is not staged, such as a store's opening, waits for its upload outside the ledger, so no command could send that directive. Adding one was not attempted.
  The case needs a period in which no store got any directive.
