# The testers' leads on money, access and the console

The testers of 0.4.0, all models, ended their reports with leads that they had not run, or had seen once. A model checked those on money and access. None concerned the console.

| Lead | Verdict | Evidence |
|---|---|---|
| `has_gap` is set only for a node that the cursor names | **True, and fixed.** A reader that had read nothing of a node's log missed its deleted entries silently. A page now pins each log's first segment in the cursor. For a log that was empty then, it reports a gap once that log is over half of its limit. | `AdminActionsTest.tellsAReaderOfAGapInALogThatItHasReadNothingOf` |
| Under strict tills, the retry of a recorded charge gets 403 | **True, and [fixed](bug-tokens-exceed-scopes.md)**, also for a transfer by key | `StrictTillsTest` |
| An S3 credential file with several profiles uses the last key | **True, and fixed:** it is rejected. | `S3RepositoryTest` |
| `export` rejects `gift-cards`, the spelling of `import` | **True, and fixed:** it takes both. | `ExportCommandTest` |
| `--token-file` fails on a byte-order mark | **True, and fixed** | `ExportCommandTest` |
| "A sale without lines" needs `"lines": []` | True. The manual now says so. | By reading the schema |
| `1001,1,200`, in an account file that omits empty last cells, is 1 point at store 200 | True, and not decidable: it is also a right row. An import rejects it unless store 200 exists, and `--preview` shows it. | A dry run |
| The exports lack `gift_card_key`, `blocked` and `shortfall` | True. No value in them is wrong, and the API has all three. Not changed. | By reading |
| `50.0000` is read as 50, and masked codes are valid | [Fixed before](bug-import-takes-labels-and-rounded-numbers.md) | Dry runs reject both. |
| A card is transferred to itself by its key; an election delays a card's return; `GET /v1/operations` shows an unconfirmed block | [Fixed before](bug-blocked-balance-still-pays.md) | Its tests |
| A transfer exceeds `max_points` | [Fixed before](bug-tokens-exceed-scopes.md) | `NamedTokensTest` |
| A node's retry of a load keeps an old block status | [False for a load](bug-late-retry-overrides-later-write.md), and fixed before for a goodwill | `LateRetryTest` |
| `gift_card_index` is not the first short or blocked card | The manual was wrong, and has been corrected: a blocked card precedes a short one. | By reading |
| A statement's `next` passes an unmerged entry | [Fixed before](bug-statement-page-passes-unmerged-entry.md) | Its test |
| The commands get 401 between `rotate-token admin` and the distribution | True by reading: they use the newest token. It ends with the distribution, and loses nothing. Not changed. | Not run |
| Statements and totals after a prune; stores of 0.3.0 beside upgraded ones | No defect is named. Not tried beyond the suite. | `StatementTest.aPruneRemovesOperationsAndSaysSo` |
| After a restore, an account's `held` stays above its balance | Not tried | |
