# A repair's scan skipped a block that ended with a late clock

- **Found:** by a model, in a search for the prune's mistake elsewhere.
- **Symptom:** `OperationScanner.listExtentsSince` omitted a recent block. A salvage or rebuild could then miss its counts and voids.
  Only a unit test has shown this.
- **Cause:** the scan took a block's last time for its latest, which is wrong if the leader's clock was set back within the block.
- **Fix:** it reads every operation's time, with the function that the prune uses.
- **Cost:** each scan decodes the store's older blocks too, which was not measured. One time in the future extends the scan back to its block.
- **Test:** `OperationScannerTest`.
- **Other readers of a header's times:** `ScanHandshake` only compares them for equality. `UnmatchedVoids` had
  [a bug of its own](bug-rebuild-omits-void-after-clock-step.md).
- **Not reproduced, and not changed:** a block whose
  times are all late is still skipped unless an earlier one reaches the scan's start.
