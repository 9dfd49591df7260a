# H1: a store on a slow link never reconnects

**Found by** an independent tester, a model.

**Symptom.** After one cut, a store on a link of 256 kbit/s was in epoch 16 and still in `recovery` 120 s after the heal,
with none of its history archived. A link that flapped eight times during a catalog import failed in the same way.

**Cause.** Each new epoch or gateway sent a full window of 512 KiB of directives, while the cancelled ones were still
queued at the gateways. They took the link, the lease lapsed, and the next epoch added another window. The archive's
fetches waited behind them, so the store also left a healthy gateway for not archiving, which added a further window.

**Fix.** When bulk replies in transit are cancelled, `DirectiveWindow` restarts a congestion window at one directive, and
grows it by the bytes that the store applies. `ArchiveStallDetector` does not count the time in which bulk directives
arrive. Withdrawing the queued replies was not tried: an earlier gateway does not learn of the new epoch.

**Cost.** After such a cancellation the window takes several round trips to reopen. A gateway whose archive hangs is left
only once the bulk directives pause for 10 s. Neither was measured.

**Test.** `SlowLinkTest.newEpochsDoNotQueueAFullWindowEach` fails without the fix. On real processes the failure depends
on timing: without the fix, the single cut failed in one of two runs.
