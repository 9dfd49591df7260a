# A high store number made the feed's cursor too long for a URL

- **Found by** an independent tester, a model, as a lead, and then reproduced on real processes.
- **Symptom.** After a sale at a store opened with `store add --store 60001`, the cursor of a chain of two stores had 80,041
  characters, and `GET /v1/feed?after=` answered 414.
- **Cause.** The cursor had a position for every number up to the highest store's.
- **Fix.** A cursor of version 2 omits the zeros. A hub writes it only if version 1 would exceed 11,000 bytes, and still reads version 1.
- **Regression.** At first it was written whenever it was shorter. A tester, a model, then got 400 from a 0.2.0 node during an
  ordinary upgrade: `regressions/old_hub_node_rejects_feed_cursor.py`.
- **Cost.** A new cursor format, which 0.2.0 rejects with 400, so a node writes it only once its shard has format version 3.
  Until the last hub's other nodes are upgraded too, those reject it. A long cursor that was saved earlier needs one `POST`.
- **Tests.** `FeedTest.cursorLengthDoesNotDependOnStoreNumbers` and `FeedCursorTest.convertsBetweenDenseAndSparseText`.
