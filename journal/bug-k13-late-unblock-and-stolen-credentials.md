# K13: a late unblock, and what stolen credentials allow

Found by reading the documented limits. **Open.** Nothing was built; each fix fails by argument.

| Bug | Why it stays | Test, expected to fail |
|---|---|---|
| A proxy delivers an abandoned unblock after a later block. | It equals a new unblock. Only the client knows the order, and requiring `If-Match` breaks released clients. | `LateWriteTest.unblockThatAProxyDeliversLateLosesToALaterBlock` |
| Tills trust a revoked store's certificate, for that node's host name. | A till validates with `ca.pem` alone, which only a new authority changes. A short validity would stop the tills of a cut-off store. | `CredentialRotationTest.httpsClientRejectsTheCertificateOfARevokedStore` |
| A store's credentials and a hub's data allow a search for card codes. | Every store must derive any card's key in a cut, so it has the secret. No hub has the codes, so the keys cannot be derived anew. | `CredentialRotationTest.credentialsOfARevokedStoreCannotTestAGiftCardCode` |
