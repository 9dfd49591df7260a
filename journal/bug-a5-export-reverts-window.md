# A5: `host export` undid an edit of the deduplication window

**Found by** an independent tester, a model.

**How it showed.** An operator set `deduplication_window_ms` in `deployment.json` and on each hub host. The next token
rotation exported the files again, and the hubs got the old window, with which a charge may run twice.

**Cause.** `HostExport.exportHost` copied the `node.json` that `init` had written.

**Fix.** A hub node's exported file takes the supplier and the webhook from `deployment.json`. A file that already agrees is
copied unchanged, so a host of an earlier release can still read it.

**Test.** `HostExportTest.hubNodesGetTheReceiversOfTheDeploymentFile`.
