# A hub host that had survived restored from the old repository

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** After `backup enable --url NEW`, `host restore` failed on a host that had not got new files, which the runbook of 0.4.0 did not ask for.
- **Cause.** Only the operator's directory learned of the change. The old repository's mark named the new one, but only as text.
- **Fix.** The mark has the successor's location. `host restore` follows it, and writes it to `node.json` once that log is sealed and of this chain.
- **Open.** If the old repository is gone, or 0.4.0 has marked it, the host needs a new export, as the runbook and the error say.
- **Test.** `regressions/surviving_host_restores_old_repository.py`.
