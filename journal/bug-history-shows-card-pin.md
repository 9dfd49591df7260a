# The history showed each card's PIN

- **Found:** by an independent tester, a model: `history_shows_card_pin`.
- **Symptom:** the manual says to append a guessable card's PIN to its number, and the read-only token then saw `****8642`.
- **Cause:** the history kept the last four characters of every code.
- **Fix:** a store records them only for a code of the generated form: 20 characters, with a letter among the last four and another before them. A generated
  code that would end in four digits, about 1 in 100, now ends in a letter. The history also hides every suffix of four digits, which covers the records of 0.4.0.
- **Tests:** `GiftCardCodesTest`.
- **Cost:** a preprinted card is recognizable only by its `gift_card_key`, like 1% of the cards of earlier releases. For 1% of the issues, two branches of a store
  that run different releases derive different codes; that matters only if hubs without a repository are rolled back too.
- **What remains:** the hubs' files keep the suffixes that stores of 0.4.0 recorded, and the API shows those that have a letter. In a chain from before 0.5.0, a PIN with letters
  still shows if the code has exactly 20 characters and a letter in its number. A newer chain has [check characters](bug-distinct-codes-share-card.md).

| Option | Verdict, by argument |
|---|---|
| Advise to put the PIN first | Leaves every existing card exposed. |
| Show no character of any code | Breaks the clients that match a receipt with the history. |
| Keyed check characters in generated codes | Exact, but changes every derived code at the upgrade, and cannot classify old records. Used for new chains. |
| Judge whether a code looks random | Errs in both directions. |
