# J6 to J10: the console showed old or partial figures as current

**Found by** an independent tester, a model.

**How it showed.** A sale that a cut-off store had voided looked valid (J6). A merged backlog counted as the last
minute's sales (J7). A store without a cut coverage ranked last, or was missing (J8). The total of open actions was that
of the first pages, a retried action stayed "pending", and an unknown store had "No item was refused" (J9). An isolated
hub advanced "updated", and kept the previous item's figures (J10).

**Cause.** Each panel took what it had read for all that there is.

**Fix.** A look-up warns unless the store is connected and archived. The rate leaves out an interval in which a store
reconnects. Stores without figures are listed, and an unknown coverage ranks first. The total comes from the summary, a
retried action is read until it is no longer pending, and the filter is checked against the stores. A stale page shows
no time, and watching an item clears the panel.

**Cost and limits.** The refusals panel reads the store list every 10 s. A cut that begins and heals between two
refreshes still counts in the rate.

**Test.** `ConsoleIncidentTest`, and `ConsoleTest.warnsWhenTheHubIsIsolated`.
`ConsoleTest.retriesAndResolvesExternalActions` expected "is now pending" for an action that fails again, which is this
bug; it now expects "is now failed".
