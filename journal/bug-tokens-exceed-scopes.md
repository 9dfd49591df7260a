# Default tokens gave more than their purpose

- **Found:** by a review of the documents, by a model, and a tester's probe of `max_points`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Every till could read the salvage endpoints. | The operator's commands had only the till token, so it had `repair`. | They add the authority's signature of that token. | `NamedTokensTest.aTillTokenHasTheScopeRepairOnlyWithTheAuthoritysSignatureOfIt` |
| `read` at a hub and `gift_cards` at a store emptied any card. | A `gift_card_key` served as the card's code. | That transfer also needs `lost_cards`. | `StrictTillsTest.onlyATransferByKeyNeedsTheScopeLostCards` |
| Every till could charge suppliers. | `stock` included that. | The scope `charges`, with `strict_tills`. | `StrictTillsTest.aSupplierChargeNeedsTheScopeCharges`, `RunbookTest` |
| A node's credentials, or a replay, gave the codes of issues without `client_secret`. | The secret was optional. | `strict_tills` requires it. | `StrictTillsTest.onlyAGeneratedCodeNeedsAClientSecret` |
| A transfer credited more than `max_points`. | The check listed goodwill only. | It covers any credit of an account. | `NamedTokensTest.aTokenCreditsAtMostItsMaxPoints` |

## Options, judged by argument

| For `repair` | Verdict |
|---|---|
| A new token in `credentials.json` | A node of 0.4.0 rejects an unknown role, and the audit would fail until every store had the new file. |
| A token derived from the group secret | A node's files would hold a usable token, and older nodes would refuse it. |
| **A signature in a second header** | Chosen. No file changes, older nodes ignore it, and it ends with the till token. |

| For the codes | Verdict |
|---|---|
| A random seed again | A retry across a rebuild would fund two cards, and a replay would still give the code. |
| A salt from the hubs | A stolen node can ask for it. |
| **Require `client_secret`** | Chosen. |

The last two changes refuse requests that tills of 0.4.0 send, and a store upgrades before its tills do. They are therefore one setting, which `init` turns on, and
which an existing deployment turns on once its clients are ready. A local cluster leaves it off: its status prints every token, and the documented
scenarios charge a supplier with the till token.

**Cost:** a desk that transfers by key, and a script that calls `/internal` with the till token, need a new token. The commands of 0.4.0 cannot audit or salvage a
store of 0.5.0. A request for `repair` verifies one signature.
