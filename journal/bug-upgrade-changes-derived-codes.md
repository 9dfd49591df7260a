# The upgrade changed 1% of the derived card codes

- **Found by** the model that caused it, in [the fix of the PIN's suffix](bug-history-shows-card-pin.md).
- **Symptom.** A retry across the upgrade, after a rollback of a store and of hubs without a repository, drew a second card if the code ended in four digits.
- **Cause.** Such a code got a letter for its last character, so that the history could show its suffix.
- **Fix.** A secret from before 0.5.0 derives the codes of 0.4.0 again. Random codes, and those of newer chains, keep the letter.
- **Cost.** In an upgraded chain the history masks the suffix of 1% of new cards, as it does for older ones.
- **Test.** `GiftCardCodesTest.theCodesOfEachSecretVersionAreStable`, with a value from Python's `hmac`.
