# Two preprinted codes named one card

- **Found:** by an independent tester, a model: `distinct_card_codes_share_balance`.
- **Symptom:** the unissued `CARDL000000000004711` spent the card `CARDI000000000004711`. The history also showed the end of such a code, which can be its PIN.
- **Cause:** only its length and alphabet told a generated code from a preprinted one. So every code of 20 characters got the substitutions of a generated
  one, `I` and `L` to `1` and `O` to `0`, before it was hashed, and had its suffix recorded.
- **Fix:** a generated code ends in six characters of a MAC of its first 14. Only a code whose check holds is substituted, or has its suffix recorded. The gift-card
  secret of a new chain has a version byte that selects this, so the rule cannot be lost or changed apart from the keys that depend on it.
- **Tests:** `GiftCardTest.preprintedCodesThatDifferInILOr1AreDistinctCards`, and `GiftCardCodesTest`, which pins the codes and keys of both versions.
- **Cost:** a code has 70 random bits instead of 100; its key has 62. A code of that form takes two more MACs in each request. One in 10^9 preprinted codes passes the check.
- **What remains:** a chain that was created before 0.5.0 keeps its rule. It stores only a card's key, which is equal for both codes, so no record says which one was issued.

These were judged by argument, and not built.

| Option for older chains | Verdict |
|---|---|
| Substitute in fewer codes | Changes the keys of existing cards, which strands their value. |
| Refuse new codes that a substitution alters | Refuses any series with an `L`, although most collide with nothing, and `CARD1` would still be spendable as `CARDL`. |
| Try the exact key first, then the substituted one | Each payment, refund and block would carry two keys, of two shards. The fallback still lets `CARDL` spend any older `CARDI`. |
| Check characters for the suffix alone | Hides the suffix of every existing generated card, and an issue that is retried across the upgrade and a rebuild derives another code. |
