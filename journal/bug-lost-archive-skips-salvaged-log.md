# A resync after the loss of the archives skipped a salvaged log

- **Found:** by the simulation, in the disaster seeds 1799483611000327 and 1799483611000396.
- **Symptom:** a fork was salvaged, and a hub that had not refilled its archive was later promoted. After the resync, the history lacked the
  operations of the preserved branch, although a node still had that log.
- **Cause:** a salvage read such a log again only if the ledger had forgotten its salvage. Here the ledger remembered it, and only the archive was lost.
- **Fix:** a salvage counts as forgotten once a later merge has found a shorter history. The ledger keeps both positions, so an interrupted command decides alike.
- **Cost:** none.
- **Test:** `SurvivingDiskSalvageTest.hubsThatLostTheirArchivesSalvageAPreservedBranchAgain`. Both seeds pass.
