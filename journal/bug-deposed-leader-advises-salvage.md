# A deposed store leader could advise a salvage

- **Found:** by a model that read the code.
- **Symptom:** a leader without a quorum logged `run 'escrow store salvage'` for a cursor beyond its log, which its successor can have moved.
- **Cause:** `CursorVerifier.recordDivergence` logged the error before its command committed.
- **Fix:** it logs after the commit, once in a term.
- **Cost:** a leader that loses its term while the command is in flight logs nothing, even if the command commits.
- **Test:** `DivergenceLogTest`.
