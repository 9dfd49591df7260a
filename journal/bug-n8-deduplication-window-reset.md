# N8: a new supplier URL reset the deduplication window

**Found by** an independent tester, a model.

**How it showed.** A local cluster with `--deduplication-hours 0` was reopened with another `--supplier-url`, and sent a
charge twice.

**Cause.** `ChainOptions` gave a new URL the default window, which is unlimited for a local cluster.

**Fix.** A new URL keeps the window, and an added receiver takes the other's. The credential file is kept for the same
scheme, host and port. `cluster up` refuses the option if no receiver can store it.

**Cost and limits.** Another server does not get the credential, and the help says so.

**Test.** `ChainOptionsTest`.
