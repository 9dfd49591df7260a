# A complete feed lacked a gift card that the balances included

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** For about one issue in ten, a last feed page briefly had empty `lagging_stores`, although it lacked the issue of a card in `/v1/balances`.
- **Cause.** A shard creates the card at the intent's position, but the feed's entry is the later outcome. The feed compared its cursor only with the merged position.
- **Fix.** A store that is not retired also lags while it has not acknowledged an accepted intent's decision. The report that does so covers the outcome.
- **Cost.** Listing sessions scans their pending directives. `SessionView` has a new field.
- **Test.** `regressions/feed_omits_decided_issue.py`.
