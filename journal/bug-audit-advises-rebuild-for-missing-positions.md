# The audit advises a rebuild for missing positions

- **Found by** a model that reviewed the fixes.
- **Symptom.** With all nodes running, the audit's last line advised starting nodes or rebuilding a store. Neither clears missing positions.
- **Cause.** Every incomplete audit had the same last line.
- **Fix.** That advice needs a store node that did not answer, a hub's error or an unarchived gift card. Otherwise the line refers to
  the entries under `Not verified`, which name their commands.
- **Test.** `MissingPositionsTest.salvageThatRestartsNoStoreFailsUntilTheMissingPositionsAreAccepted`.
