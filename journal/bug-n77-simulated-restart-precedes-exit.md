# N77: the simulation left a gracefully stopped node down

- **Found by** the simulation: `bin/simulate 1 1799473908000018 faults` at b21a4669.
- **Symptom.** P5 was violated: hub-2-1 gave no answer for 60 s after all faults had ended.
- **Cause.** The test was wrong. It asked the node to stop at 58.9 s, and started it again 0.4 s later only if it had stopped by then. The node waited for
  the results of its open supplier charges, as it should, and exited at 66.5 s. Nothing started it again.
- **Fix.** A restart that precedes the exit takes effect at the exit. No limit, workload or seed has changed.
- **Test.** The seed passes at b21a4669 with this change alone.
