# The connector ignored a new certificate authority

An independent tester, a model, found the first on real processes. The others were found by reading, and reproduced against a stub hub or not at all.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `rotate-authority` and a restart of the hubs, the topic stopped, and the task stayed `RUNNING`. | A task read `escrow.ca.file` once. | It reads the file before each request, and replaces its HTTP client if the certificates differ. | `FeedSourceTaskTest.runningTaskTrustsAReplacedCaFile` |
| `escrow.sources=all` with a narrowed start cursor omitted the other sources. | The request had no `sources`, which means those of the cursor. | It has `sources=all`, with which a hub refuses such a cursor. | `readerOfAllSourcesNamesThemSoThatTheHubRefusesANarrowedCursor`, `FeedCursorTest.allSourcesRefuseANarrowedCursor` |
| A worker that stopped within a page could commit its first part with the page's end cursor. Not reproduced. | The task requested the commit of the batch, which a stopping worker fulfills. | It requests the commit at the page's last record. | `transactionEndsOnlyWithTheLastRecordOfAPage` |
| A page that needs over 30 s would be requested forever. Not reproduced. | The limit was constant. | A timeout quarters it, and a fast page doubles it. | `PageLimitTest` |

**Cost.** A small file is read for each request. With `escrow.sources=all`, this connector needs hubs of 0.5.0. After a long outage, 14 pages are smaller than the setting.
