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

The last two changes refuse requests that tills of 0.4.0 send, so they are one setting, `strict_tills`. At first an upgraded deployment had it off, which left
every existing chain exposed until somebody acted. Now a node without the setting is strict, unless it listens on loopback only. An operator whose tills are not ready turns it off.

| For a local cluster | Verdict, by argument |
|---|---|
| Strict as well | The documented scenarios and the testers' scripts charge a supplier with the till token, and issue cards without a secret. Those are exactly the requests that must be refused, so no design does both. |
| Print a second token with all scopes as the till token | The same access under another name. |
| Return a code only to the issuing token | All tills share that token, and a retry after its rotation would lose the card. |
| **Not strict by default** | Chosen. It listens on loopback, and its directory, which has every token and the gift-card secret, belongs to its only user. |

A tester's lead was true: under strict tills, the retry of a recorded charge got 403, so its client would have sent it again as a new charge with another token. A
transfer by key had the same flaw. Both scopes now apply only to a request without an outcome, like `max_points`: `StrictTillsTest`.

| Caveat that stays | Why |
|---|---|
| A cut-off store accepts a revoked token until it has the file | Nothing reaches it in a cut. Deleting `tokens.json` on site revokes all named tokens. |
| Gift-card amounts have no limit like `max_points` | No default suits every currency, and a limit for one request does not stop a thief. Not built. |

**Cost:** a desk that transfers by key, and a script that calls `/internal` with the till token, need a new token. Before a store's upgrade, so does a program that charges suppliers, and its tills must send `client_secret`. The commands of 0.4.0 cannot audit or salvage a
store of 0.5.0. A request for `repair` verifies one signature.
