# N59: a rewound feed answers 503

- **Found by** an independent tester, a model.
- **Symptom.** After a restore, the feed answers 503 until the catalog is recovered.
- **Cause.** Since 3a8cd59d, the cursor of the 409 rewinds to sales whose item the backup can lack. That fix stays, because without it a consumer
  misses sales.
- **Fix.** None has been tried.
- **Test.** `rewound_feed_gets_503.py`, which is expected to fail.
