# A backlog that was summed before a restore lacked its unsettled debits

- **Found by** a model, which listed what a summary depends on before it made summaries outlast a restart.
- **Symptom.** A store was cut off for more than 65,536 events, and the hubs were restored meanwhile. Its reports had no unsettled debits and no connected or
  settled sales. The restored shard needs those to tell a new overrun from one that is already compensated. Shown against a scripted shard, where
  the unsettled debit was 0 in place of 60; the effect on compensations was read from the code, and not reproduced on processes.
- **Cause.** The report builder adds those sums only for a shard that has been restored. The store learns of the restore at the heal, and then sent the summaries that it had built before.
  A summary's header also had no incarnation, so it never marked the void of a connected sale.
- **Fix.** The summarizer records each shard's incarnation, and discards its summaries when one changes.
- **Cost.** Such a store scans its backlog at the heal.
- **Test.** `SessionResetTest.backlogThatWasSummedBeforeTheRestoreHasItsUnsettledDebits`.
