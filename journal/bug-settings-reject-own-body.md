# `PUT /v1/settings` rejected the body of its `GET`

- **Found by** an independent tester, a model.
- **Symptom.** A client that read the settings and sent them back got 400 for `is_uniform`.
- **Cause.** Responses gained that read-only field, and requests reject unknown fields.
- **Fix.** The request accepts and ignores it.
- **Test.** `HubApiTest.settingsAcceptTheirOwnResponseBody`.
