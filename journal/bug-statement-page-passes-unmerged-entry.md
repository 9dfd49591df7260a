# A statement's next page could pass an unmerged entry

- **Found by** an independent tester, a model, by reading. It was reproduced in a unit test only.
- **Symptom.** A page omitted the entries that the key's shard had not merged, and its `next` followed them. The next page's balance could include them, with no store lagging.
- **Fix.** `next` follows the last entry that the page returns. If it must pass an unmerged one, `lagging_stores` names that store.
- **Limit.** As documented, an operation that arrives later is inserted at its time, possibly before a page that was read.
- **Test.** `StatementPageTest`.
