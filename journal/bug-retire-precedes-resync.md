# A retirement before the resync blocked the chain's repair

- **Found:** by an independent tester, a model, on real processes.
- **Symptom:** after a restore of the hubs, `store retire` timed out and left the store closing while its tills sold. A salvage or resync of the chain then refused to run.
- **Cause:** a store that is ahead of the hubs cannot connect to complete its retirement, and a closing store cannot restart.
- **Fix:** the command first diagnoses the store, and leaves it open if it needs a salvage.
- **Cost:** a retirement first compares the store's log with the history.
- **Not covered:** `--force`, the API, and a store whose nodes the command cannot reach. The salvage's error names the remedy, `store retire --lost --from`.
- **Test:** `regressions/retire_precedes_resync.py`.
