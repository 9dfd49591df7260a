# J2: generated clients dropped fields, or threw

**Found by** an independent tester, a model.

**How it showed.** A Java client read a refusal as an empty receipt, a feed's operation without its lines and a hub's
item without `on_hand`, and failed on a limit of 2 GiB. A Python client failed on `/v1/status`, and lacked
`redeem_points`.

**Cause.** The generated code takes the first schema of an `anyOf` that parses, and ignores unknown fields.
`openapi.yaml` also lacked request fields of recorded operations, and some `int64` formats.

**Fix.** A response with several forms is one object with the fields of all, and `if` selects the schema that validates
it. A discriminator needs a common field, which these responses lack.

**Cost and limits.** No response changed. A regenerated client has plain classes in place of the union classes.

**Test.** `GeneratedClientTest`.
