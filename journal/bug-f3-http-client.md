# F3: The HTTP client lost or repeated charges

Found by an independent tester, a model.

## Symptom

An HTTP/1.0 supplier never got 32 of 1,000 charges (`http10_supplier_misses_charges`). Rejected TLS 1.3 handshakes left 89 of 100
`in_doubt` (`rejected_handshake_is_in_doubt`). A 204 with `Transfer-Encoding` was resent without end (`supplier_204_is_not_done`).

## Cause

The JDK's client reuses connections that the server closes, and cannot be told not to. It takes the body before it writes it, so
its failures do not say what was sent. It throws on such a 204 before it reports the status.

## Fix

`ApacheHttpSender` replaces it: Apache HttpClient with blocking I/O, and one connection for each request. A request counts as sent
once its last byte is written, unless a TLS alert then rejects the handshake. A server that rejects a TLS 1.3 client without
an alert cannot be told from one that lost its reply.

## Cost

A TCP and a TLS handshake for each request, and three more jars.

## Tests

`ApacheHttpSenderTest.eachRequestHasItsOwnConnectionAndItsStatusCounts` and
`requestIsNotSentIfTls13RejectsTheClientAfterItsLastHandshakeMessage`. The other tests of that class are those of the old sender,
with a client that now has no certificate.
