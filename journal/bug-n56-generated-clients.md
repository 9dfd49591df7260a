# N56: generated clients

- **Found by** an independent tester, a model.
- **Symptom.** A Python client is generated from `openapi.yaml`. A rename through `from_json` resets `oversell_limit`, models
  drop some fields, and `after=page.next` fails validation.
- **Cause,** by reading. the field is nullable in openapi.yaml, null restores the default, and from_dict sets every absent field
  to None. The constructor form keeps the limit.
- **Fix.** None yet.
- **Test.** None.
