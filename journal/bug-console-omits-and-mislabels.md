# The console omitted or mislabelled what it had read

- **Found:** by an independent tester, a model, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "Stock at risk" omitted the largest risks, and ranked grams against units. | It sorted the API's first page, which is in catalog order. | It reads every page, ten a refresh, and keeps the 200 largest of each unit. |
| A collected order was "voided", with its goods "reversed". | The history has a replacement as a void and a sale. | It reads the sale, and shows "handed over" or "edited". |
| A voided delivery or write-off looked valid. | Only a sale's void was looked up. | All three types are. |
| Two gift cards, or a delivery's void, showed `[object Object]`. | Fields were assumed to be flat. | Cards have a table, and other values are formatted recursively. |
| An account showed no block, and neither it nor a store's stock warned of a cut. | The look-ups read neither. | Both do. Any cut-off store counts for an account, because of its roaming allowance. |
| A renamed item kept its name. | Names were cached for ever. | A look-up reads them again, and a refreshed panel after 10 s. |
| Only 200 recounts showed, without `shortfall`. | The table's cap was below the page's. | Pages of 500, and the column. |
| Paging jumped, and lost the focus. | "Reading…" replaced the list and its buttons. | The old page stays until the new one is read, and all have one height. |
| Lists looked complete on a phone. | It draws no scroll bar, and the note was below the last row. | The count precedes the rows, and a shadow marks the edge. |
| Look-ups outlasted a revocation. | Only "Sign out" reloaded the page. | Both do. |
| A read-only token was offered actions. | The page did not know its scopes. | A hub's `/v1/status` has `scopes`. |
| Messages were raw: "failed" for an abandoned action, ETags, `TypeError`. | They were the API's and the browser's. | Each case has its own, which says whether the change was made. |
| "Pool" showed `exclusive_pool`. | The API also has a `pool`. | "Exclusive pool", beside the exclusive parts. |
| Stores with an unknown coverage hid the one with the most refusals. | Unknown ranked as the worst. | Known figures rank, and the others are named above the list. |

- **Tests:** `ConsoleCatalogTest`, with 11,000 items at risk on two shards, `ConsoleLookupTest`, and four cases of `ConsoleIncidentTest`, all in Chromium. Each fails with the old console,
  although two of them fail at an earlier wait than their subject: paging, and the phone.
- **Cost:** in a storm, an open console reads up to 10,000 items a refresh instead of 1,000. By arithmetic, a ranking of 400,000 takes at least 80 s. Sorting in the shards would be faster, but
  each would scan its whole catalog on the ledger's thread for one request.
