# A delayed discard dropped the pending line of a later delivery

- **Found by** a model, by reading; reproduced on real processes.
- **Symptom.** `DELETE /v1/pending-deliveries/{sku}` timed out at a paused follower, and succeeded at the leader. The store then accepted another
  delivery of that sku. The follower resumed, and the first request dropped the acknowledged line. So did a call that was delayed between nodes.
- **Cause.** The command named only the sku, and `Dispatcher` assumes that every write can be repeated.
- **Fix.** The node that receives the request first reads the pending lines, and then checks that the client is still connected. From format
  version 3, its command drops only the lines of the deliveries that it read.
- **Cost.** One more read, and 8 bytes in the command for each pending line. `StoreCommand` has a new field.
- **Tests.** `PendingDeliveryTest.aDiscardThatAPausedNodeReadsAfterTheClientDisconnectedDropsNoLaterLine`,
  `aDiscardThatIsDelayedBetweenNodesDropsNoLaterLine` and `late_discard_drops_later_delivery.py`.

## Open

A request that a proxy delivers late, on a connection that stays open, equals a new one, like the
[late unblock](bug-k13-late-unblock-and-stolen-credentials.md). So does a client's own retry, which also drops the lines that were accepted
since its first attempt. Requiring an identity would break released clients. `PendingDeliveryTest.aDiscardThatAProxyDeliversLateDropsNoLaterLine`
is expected to fail.
