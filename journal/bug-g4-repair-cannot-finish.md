# G4: a repair fenced a store, and then could not finish

**Found by** independent testers, all models.

**Symptom.** `store salvage` or `store resync` stopped the tills, and then failed on every attempt:

| Trigger | Cause | Fix |
|---|---|---|
| One hub was down | Nothing checked the hubs before the fence. | `GET /v1/stores/{store}/salvage-check` precedes the fence. It waits for all three archives, and derives the rebuild without submitting it. |
| An earlier repair's history was pruned | `ArchiveStorage.readFile` took every read inside a pruned file for a prune during the read. | An `Extent` remembers the start of its block. |
| 95,000 till names, 16,000 queued charges, or 6,000 long charges after a restore | `RebuildStore` had 13.8 to 14.0 MB, and a Raft command holds 12 MiB. | Above 4 MiB it travels as fragments of 1 MiB, which the shard applies atomically with the last one. So does `BookGaps`. |
| 54,750 till names on a link of 3 Mbit/s | Every reply of every shard repeated the whole restart point. | Above 1 KiB a reply has only its header. The store requests pages of 16 KiB from one shard, one at a time, and commits 2,000 tills a command. |

**The same mistake elsewhere.** A shard kept the lists of every restart point in its snapshots; each rebuild now clears the used ones.
A merge record is read in one message, so gap records are split, and an identity record covers fewer positions if it would exceed 8 MiB.
The list of rebuilds is read in pages.

**Cost.** A salvage reads the unmerged history once more, while the tills still sell. Fragments and the commands with tills need
format version 3, so the check refuses a salvage until all hub nodes are upgraded. A store node of an earlier release still gets the whole restart point in each reply.

**Tests.** `RepairCompletionTest`, `LargeRepairTest` and `FragmentedCommandTest`.

## Faults after the fence

**A paused store became unreachable,** and all other stores stayed paused with it, because the merge step had to end for all. A store that
does not answer for 20 s now takes that step in a later round, with the full timeout. That round first waits for the same nodes, so it
omits no preserved log. `InterruptedRepairTest` shows it.

**A hub fails: still open.** The command retries for `--timeout-s`, and finishes if the hub returns. Two designs were rejected on
reading the code, and neither was built:

| Design | Why not |
|---|---|
| Finish with two hubs | The third may hold operations that the others lack, or fetch from the store at positions that the salvage has filled (`PageSalvager.requireSoleWriter`). Hub 1 is the history's only writer, and the archive has no election. |
| Lift the fence | A shard may have committed the restart, which frees the store's gift cards, and the closed archive takes no more from the store. |

`InterruptedRepairTest.repairFinishesWithoutAHubThatFailsAfterThePause` is expected to fail.
