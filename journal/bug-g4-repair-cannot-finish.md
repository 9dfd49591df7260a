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

**A hub failed,** and the tills stayed stopped until it returned, because every step needed all three archives. Lifting the fence was
rejected: a shard may have committed the restart. Instead, each reason for the third hub is removed:

| Reason | Fix |
|---|---|
| It may hold operations that the others lack | The check finds all three histories equal. After that, a hub can only fetch the paused store's log, whose end the command sends as `max_uploaded_position`. Two hubs that have reached it suffice. |
| Hub 1 is the history's only writer | Hub 2 runs the steps while hub 1 does not answer. A page succeeds only once the other participants have its block, and a repeated page yields the same block. |
| A stalled hub runs its pending requests after the repair | A fence and a rebuild have `max_cursor`, and change nothing once a later step has moved the cursors. |

A sweep of the failure's time in the simulation found two more faults, both fixed: a delayed fence stopped the restarted store, and a
download that a stalled append overtook never ended. A restart whose response is lost now succeeds too.

**Cost.** Each page with missing operations waits about 0.1 s for replication, and each step up to 4 s for a hub that does not answer.

**Limits.** The repair of a forked archive deletes operations at every hub, and a new command cannot check an absent one, so both need all three.
If a second running copy of the store uploads to the failing hub alone, the audit reports the difference.

**Tests.** `InterruptedRepairTest`: `repairFinishesWithoutAHubThatFailsAfterThePause`, `oldCopyIsSalvagedOnceWithoutOneHub` and
`pageThatOnlyTheFailedCoordinatorHasAppendedIsSalvagedOnce`.
