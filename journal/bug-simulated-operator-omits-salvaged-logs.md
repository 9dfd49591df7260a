# The simulated operator omitted a found disk's salvaged logs

- **Found by** disaster seed 20450.
- **Symptom.** After a restore, the hubs lacked six operations that a detached disk still held.
- **Cause.** A bug of the simulation. They were in a preserved directory that an earlier repair had salvaged. `--from` reads those,
  but `Repairs.readDetachedLogs` did not.
- **Fix.** It reads them too. The model's checks are unchanged.
- **Test.** That seed, and `regressions/from_reads_salvaged_log.py` for the command.
- **Review.** An independent model reviewed the change by reading only. It keeps the assertions.
