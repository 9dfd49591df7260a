# A4: mixed hubs acknowledged a setting and lost it

**Found by** an independent tester, a model.

**How it showed.** With a leader of 0.1.0, `PUT /v1/settings` with `found_limit` got 200 and had no effect, the filter
`is_resolved` was ignored, and an item's `unlocated` and `exclusive` read 0.

**Cause.** An old node ignores fields that it does not know, and omits them from its answers.

**Fix.** Such requests get 503 until the shard supports them, through the same `RequestVersions` as
[A3](bug-a3-old-hubs-halt.md). `Version1Results` derives the missing totals.

**Limit.** An answer of 0.1.0 looks like one of 0.2.0, so the router goes by the version of its own shard. If one shard's
three nodes are upgraded while another still has a leader of 0.1.0, the totals read 0 at the first shard's nodes until that leader is
upgraded too.

**Tests.** `OlderLeaderTest`, and `MixedReleaseTest.aRequestOfALaterVersionIsRefusedUntilEveryNodeSupportsIt`.
