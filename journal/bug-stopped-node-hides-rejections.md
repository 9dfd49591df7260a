# A stopped node hid rejections, and a forbidden write stopped the example till

Both were found by an independent tester, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With one hub down, `RelayClient` returned `Unknown` instead of `store_unreachable`, and a revoked token gave `unavailable`, so the connector's task kept running. | [An earlier fix](bug-client-stays-on-rejecting-node.md) needed a rejection from every URL, and any failed attempt counted as possibly applied. | A majority's rejection is final if the others are unreachable, and half of the nodes' at the timeout. An attempt counts only if the HTTP client has asked for its body; a cancelled attempt withholds it. | `TillClientTest.stoppedNodeDoesNotHideARejection`, `silentNodeLeavesARejectedWriteUnknownButNotARejectedRead`, `unfinishedHandshakeDoesNotHideAnUnreachableStore` |
| After a forbidden write-off with one node down, `till.py` never sold again. | The same, and a pending write that got 403 ended the program. | The same majority. A rejected pending write is reported and kept, and the till continues. | `TillIntegrationTest.pythonExampleReportsARejectionWhileANodeIsDown`, `pythonExampleSellsWhileAPendingWriteIsRejected` |

**Rejected:** classifying Java's exceptions, which misses a connection that is still being opened at the timeout. Voiding the rejected pending write:
a start with a wrong token would cancel a sale whose goods have left.

**Cost.** If most nodes lack a new token and the one that has it is down, the call fails at once instead of at its timeout. A write with an unanswered attempt stays
pending in the example until a token that may send it is used.
