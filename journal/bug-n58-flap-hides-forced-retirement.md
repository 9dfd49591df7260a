# N58: a short reconnection hides a forced retirement

- **Found by** an independent tester, a model.
- **Symptom.** The ledger had 1 of 6 sales, and the audit passed.
- **Cause.** `Session.markFenceDirectives` clears the flag when the retirement is issued, and not when it is acknowledged.
- **Fix.** None has been tried.
- **Test.** `flap_hides_forced_retirement.py`, which is expected to fail.
