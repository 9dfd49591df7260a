# N74: a retirement abandoned a preserved log

- **Found by** an independent tester, a model.
- **Symptom.** A store had forked, and one node preserved 20 acknowledged sales. `store retire --force` exited 0, and so did a plain
  `store retire` while that node was stopped. The store left the deployment, and the audit passed without those sales.
- **Cause.** Only the plain command looked for preserved logs, and only at the nodes that answered.
- **Fix.** `--force` looks too. Before the plain command removes the store, all three nodes must answer that they have none.
- **Cost.** Closing a store with a dead node takes a second run with `--force`, which still cannot see that node's disk.
- **Test.** `UnreachableStoreTest.retirementAbandonsNoPreservedLog`.
