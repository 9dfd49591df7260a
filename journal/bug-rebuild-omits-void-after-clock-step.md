# A rebuilt store accepted a voided sale after a clock step

- **Found:** by a model, as a tester, on real processes.
- **Symptom:** a void preceded its sale, and the store's last operation had a time 30 days ahead. After a rebuild, the sale got 201 instead of 409.
- **Cause:** `UnmatchedVoids` read only the eight days before the history's last time. A store retains such a void at any age, so that
  window was also too short with correct clocks.
- **Fix:** it reads every block and uses no time. Ending the window at the hub's time would still omit older voids, and those from a late clock.
- **Cost:** older voids count toward a restart point's limit of 1,000 too. Beyond it, the tills' sequences up to the unlisted voids get 410.
- **Test:** `UnmatchedVoidsTest`.
- **See also** [a pruned void](bug-rebuild-omits-pruned-void.md).
