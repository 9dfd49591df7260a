# A retired store stopped the resync of the whole chain

- **Found by** an independent tester, a model, as a lead, and reproduced on real processes.
- **Symptom.** A store was retired through the API, so it stayed in the deployment. After a restore, `store resync` and `--catalog-only` exited 1 with
  "store 1 is closing", and merged no store.
- **Cause.** Without `--stores`, the command planned a restart of every store of the deployment, and a retired one cannot restart.
- **Fix.** It still diagnoses that store, but restarts only the others. If the diagnosis has a finding, the command names the remedy at the end,
  and exits 1.
- **Cost.** None.
- **Test.** `regressions/retired_store_blocks_resync.py`.
