# `store retire --lost` failed on a running retired store, with the wrong remedy

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** An error advised `--lost` to book pending delivery lines. On real hosts, that failed after 60 s, and said to start the stopped nodes.
- **Cause.** The merge needs an expired session, which the running nodes renew. The command stops nodes only in a local cluster.
- **Fix.** The first error includes the step of stopping the nodes. `--lost` waits until the store is disconnected, and otherwise names that step.
- **Rejected.** Fencing the store could interrupt its last upload.
- **Test.** `RunbookTest` runs `--lost` after closing store 2, before it stops the nodes.
