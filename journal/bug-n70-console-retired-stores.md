# N70: the console misreported retired stores

- **Found by** an independent tester, a model.
- **Symptom.** After `store retire --force`, a sale that the cut-off store had voided looked valid, without a warning. After `--lost`, the
  console showed four trillion events to archive.
- **Cause.** It took every retired store's history for complete, and a restart point for the end of a log.
- **Fix.** It reads `awaits_final_report`, and a position at the start of a generation has no backlog.
- **Tests.** `ConsoleIncidentTest`: `saleOfAStoreThatWasRetiredByForceMayHaveBeenVoided` and `storeThatWasDeclaredLostHasNoEventsToArchive`.
