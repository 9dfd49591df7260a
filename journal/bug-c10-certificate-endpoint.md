# C10: the metrics token wrote to a node's disk

- **Found by** an independent tester, a model.
- **Symptom.** `PUT /v1/certificate` with the metrics or read token, and the node's own certificate followed by other bytes,
  wrote 720 kB.
- **Cause.** The endpoint took any token, and saved the bytes that it got, of which the parser reads only the first certificate.
- **Fix.** It needs the admin token at a hub and the till token at a store, which `extend-certificates` already sent. Any bytes
  but one DER certificate get 400. No body is buffered for the metrics token.
- **Cost.** None.
- **Test.** `NodeProcessTest.savesNoCertificateFromAReadOnlyTokenOrWithTrailingBytes`.
- **Changed test.** `usesAnExtendedCertificateAlsoAfterARestartUntilItsKeyIsReplaced` sent the metrics token, and now the admin token.
