# `store retire` fails for a store that runs 0.1.0

- **Found:** by independent testers, models, on real processes.
- **Symptom:** the hubs and the operator's machine are upgraded, and a connected store still runs 0.1.0. `store retire` exits 1 with `404 unknown_path`, and names no remedy. The store stays open. The command of release 0.2.0 retires the same store, so this is a regression. The documented upgrade order avoids it, because the operator's machine is upgraded last.
- **Cause:** `requireNoPendingLines` in `StoreCommand` requests `/v1/pending-deliveries`, which 0.1.0 lacks.
- **Fix:** none attempted. Upgrade the store first.
- **Test:** `retire_fails_on_release_1_store.py`, expected to fail.
