# Generated clients

openapi-generator 7 rejected `$ref` beside `properties`, which OpenAPI 3.1 allows, so `SaleRequest` had no fields.
Such a schema now uses `allOf`, which validates the same documents.

| Construct | Generated code | Now |
|---|---|---|
| `till` as a string or an integer | A wrapper class in every request | A string |
| A schema that is only a `$ref` to an integer | Python imports a model `object` that does not exist | The type is repeated |
| A position or an amount without `format` | A 32-bit integer in Java | `int64` |

The `python` generator needs Pydantic 2, and Debian 12 has 1.10. So `python-pydantic-v1` is tested too, with one template
replaced, because Debian lacks `aenum`. The first run of the test failed on a space in the path of the OpenAPI file.
