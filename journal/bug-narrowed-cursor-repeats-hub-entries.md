# A cursor that was narrowed to all stores kept the hub's entries

- **Found by** an independent tester, a model.
- **Symptom.** Two consumers started from an export's cursor, with `sources=hub` and `sources=1-65535`. Both read every adjustment and
  compensation. The Kafka connector starts its readers in that way.
- **Cause.** `FeedCursor.parseCursor` narrowed a cursor only if its range of stores differed, and a cursor of all sources has that range.
- **Fix.** It also compares whether the cursor follows the hub.
- **Test.** `regressions/narrowed_cursor_repeats_hub_entries.py`.
