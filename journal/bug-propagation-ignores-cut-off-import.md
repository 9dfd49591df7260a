# The changelog's wait for a cut-off store's stock import did not wait

- **Found by** an independent tester, a model.
- **Symptom.** After `import stock` for a cut-off store, `GET /v1/propagation` answered 0 while the store had no record.
- **Cause.** The upgrade step was wrong. That endpoint waits only for connected stores, as `openapi.yaml` says and as imports need.
- **Fix.** The step first waits for the store's `mode` and `pending_directive_count`.
- **Test.** `regressions/wait_for_cut_off_import.py` follows the new step.
