# The retry of a refused count got 400

- **Found by** an independent tester, a model.
- **Symptom.** A count named two spellings of an unknown item, and got 409. After the item's creation, its retry got 400.
- **Cause.** The check for a repeated item ignored unknown items.
- **Fix.** It compares their spellings, so both attempts get 400.
- **Tests.** A case of `OperationParserTest`.
