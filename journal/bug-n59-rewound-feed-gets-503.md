# N59: a rewound feed answers 503

- **Found by** an independent tester, a model.
- **Symptom.** After a restore, the feed answers 503 until the catalog is recovered.
- **Cause.** Since 3a8cd59d, the cursor of the 409 rewinds to sales whose item the backup can lack. That fix stays, because without it a consumer
  misses sales.
- **Fix.** If a shard's leader lacks an item, the archive node ends each store's entries before the first operation that names one, and
  leaves the cursor there. The other stores and the hub's entries go on.
- **Cost.** Until the catalog is recovered, such a page is read twice or more. If several stores are paused, `next` can stay set although pages are empty.
- **Test.** `CompleteReadTest.feedPausesAStoreAtAnItemThatTheBackupLacks`, and `regressions/rewound_feed_gets_503.py`.
