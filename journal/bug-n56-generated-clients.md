# N56: generated clients

- **Found by** an independent tester, a model.
- **Symptom.** A Python client is generated from `openapi.yaml`. A rename through `from_json` resets `oversell_limit`, models
  drop some fields, and `after=page.next` fails validation.
- **Cause,** by reading. the field is nullable in openapi.yaml, null restores the default, and from_dict sets every absent field
  to None. The constructor form keeps the limit.
- **Fix.** The schema no longer offers null, which the hubs still accept. `x-nullable: false` was tried in five forms, and the
  generator ignored each. `reset_oversell_limit` takes its place, which also lets a generated Java client restore the default.
  `next` was an integer or a string, and became a wrapper class: each list now declares its own type, for `after` too. The
  fields that responses had and the file lacked are declared, as are the elements of a discrepancy's lists.
- **Also.** `reversals` were in the order of their arrival, which differs between hubs. They are now sorted.
- **Cost.** In a regenerated client, `after` is an integer for five lists, and `oversell_limit=None` changes nothing.
- **Tests.** `GeneratedClientTest`; `OpenApiTest`, which now fails on an undeclared field;
  `DiscrepancyTest.reversalsAreOrderedByStoreWhateverTheirArrival`.
