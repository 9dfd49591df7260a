# A slow repository starved charges, writes and the history's backup

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** With 3.2 s a request, every upload succeeded, but no charge ran, every hub write got 503, and the feed stopped.
- **Cause.** Each wait had a fixed 3 s, and each retry waited for a new index.
- **Fix.** `UploadLatency` sets the waits, the threshold of a stall and the router's timeouts from the duration of the node's last upload. A failure restores the 3 s, so an outage is
  still refused quickly. An attempt whose backup took over 3 s gets a new lease, after a read barrier that shows that its node still leads.
- **Cost.** With a slow repository, a write can take up to the 30 s of an HTTP request before its 503. An attempt stays open for longer, so a leader's crash is likelier to leave
  it `in_doubt` at a receiver that cannot deduplicate.
- **Open.** Uploads of over 10 s count as an outage.
- **Tests.** `RepositoryFaultTest.writesSucceedWithASlowRepository` and `OutboxTest.aChargeRunsOnceWithASlowRepository`.
