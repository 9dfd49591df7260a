# Generated clients and the example till could not send a count that corrects none

**Found by** a tester (a model). Counts of 30 and 20 from the generated Java client, each with `corrects(null)`, left a balance of 100
instead of 90: the client omits a null, so the second count was taken for a correction. The Python client's `from_json` turns an absent
member into null, so its repeat of a saved count got `idempotency_conflict`. `examples/till.py` could not send null either.

**Cause.** Null and absent had different meanings. `oversell_limit` is the only other such member, and already has `reset_oversell_limit`.

**Fix.** `infer_corrections` states the choice as a boolean. Its default in `openapi.yaml` is false, and both generators send a default. The
store reduces it and `corrects` to the same operation and fingerprint as before, so no command changes. The example sends it too.

| Option | Why not |
|---|---|
| Absent means a new count | Tills that follow the manuals of 0.3.0 and 0.4.0 rely on the one-hour rule |
| `corrects` required and nullable | The Python generator then demands the argument, which breaks programs on regeneration |

**Cost.** A body without either member still infers, so the schema's default describes the clients and not the server. A store of 0.4.0 answers
the new member with 400, so regenerate clients after the stores' upgrade.

**Tests.** `GeneratedClientTest`, `TillIntegrationTest.pythonExampleSendsASecondCountAsANewOne`.
