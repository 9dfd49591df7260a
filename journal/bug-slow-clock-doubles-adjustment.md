# A store's slow clock doubles an adjustment

- **Found by** the stock oracle's `wrong_clock_doubles_no_adjustment`. It was a documented limit.
- **Symptom.** A cut-off store whose clock was a day behind counted the goods of an adjustment that it had not heard of, and they were added twice.
- **Cause.** A count was stamped with the leader's wall clock.
- **Fix.** Each node already measured the hubs' time against its monotonic clock. A command now carries the difference, if it is 5 s or more, and the stamp includes it.
- **Test.** That scenario of `StockOracleTest`.
- **Cost.** A node that has restarted in a cut knows no difference, unless its leader tells it one.
