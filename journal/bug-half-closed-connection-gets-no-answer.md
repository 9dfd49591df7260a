# A request on a half-closed connection got no answer

- **Found by** a model, as a lead about `DELETE /v1/pending-deliveries/{sku}`.
- **Symptom.** A client shut down its output after its request. On real processes, a status read, a sale and that `DELETE` each got no response, from all three nodes.
- **Cause.** The server closed a connection at the end of its input.
- **Fix.** It first answers the running request. Requests that are pipelined behind that one are still dropped.
- **Cost.** A closed connection keeps its slot until its request has a response or times out.
- **Test.** `HttpServerTest.answersOnAHalfClosedConnectionAndThenClosesIt`. A half-close under TLS was not tested.

## What cannot be fixed

That `DELETE`, and a hub's `PUT`, get 503 `outcome_unknown` on such a connection, with the detail "the client closed the connection". They must not apply after their
client has given up, or they could [drop a later delivery](bug-late-discard-drops-later-delivery.md) or undo a later write. A close and a half-close send the same
FIN, so the server cannot distinguish them before it answers.
