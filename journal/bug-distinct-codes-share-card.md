# Two preprinted codes name one card (open)

- **Found:** by an independent tester, a model: `distinct_card_codes_share_balance`.
- **Symptom:** the unissued `CARDL000000000004711` spends the card `CARDI000000000004711`.
- **Cause:** every code of 20 characters gets the substitutions of a generated one, `I` and `L` to `1` and `O` to `0`, before it is hashed.
- **Test:** `GiftCardTest.preprintedCodesThatDifferInILOr1AreDistinctCards`, which is expected to fail.

No fix exists for an imported card: only its key is stored, and that is equal for both codes. For new cards, these were judged by argument, and none was built.

| Option | Verdict |
|---|---|
| Substitute in fewer codes | Changes the keys of existing cards, which strands their value. |
| Refuse new codes that a substitution alters | Refuses any series with an `L`, although most collide with nothing, and `CARD1` would still be spendable as `CARDL`. |
| Try the exact key first, then the substituted one | Right, but each payment, refund and block would carry two keys, which can belong to two shards. |
