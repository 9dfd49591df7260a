# Incarnations and resets in the ledger

## Problem

Release 0.3.0 did not know what a restore had lost. `RestoreEvidence` (340 lines) collected watermarks from the stores, and decided
by a timeout whether the hubs had been moved or restored. `Shard.mergeReport` called into that inference for every report. Known
issues R13 to R17, R36, R44, R45 and R51 were its wrong guesses.

## Decision

The log records the restore (`begin_incarnation`), and each store then overwrites the shard's record of its slices (`Resets`).
Whatever a reset cannot undo waits for the backup.

| Output | Why a reset cannot undo it | Rule |
|---|---|---|
| A new item | Stores and the history name it by its index | Staged |
| A retirement | The store stops for good | Staged |
| A restart point | The store moves to a generation that the shard would not know | Staged |
| An acceptance, or `already_exists` | A till has the answer | Held |
| `expired` | It can: a restored shard gets the intent in a later epoch, and decides the same | Sent at once |
| A compensation | It can, but a reader may know its id | Visible at once; every restore skips ids |

## Where this differs from the design

| Design | Built | Reason |
|---|---|---|
| The caller sends `stage_command` | The ledger stages by itself, and returns `staged_index` | Only the state machine knows, without a race, whether a command creates an item. |
| Item creation and retirement are staged | `rebuild_store` too | Its restart point reaches the store in a reply, which no gate holds. |
| Only `execute_staged` runs a command | `confirm_backup` does too, and the results are kept | A new leader then needs no code for its predecessor's commands. |
| Every decision waits | `expired` does not | That is how a stalled backup refuses a signup instead of leaving it pending. |
| The incarnation is a counter | `max(previous + 1, time)` | Two restores of one old copy would get the same number, and no store would reset. |
| Claims wait until every store has reset | Until every store's *backlog* is merged | The missing credits are in the backlog, not in the reset. |
| All claims wait | Only those of a store's first epoch since the restore | A store that never returns would otherwise stop every later compensation. |
| `reconcile_store` subtracts the undo log | `rebuild_store` posts net sums; the undo log is only read | Its request hashes let a salvage match operations, so no acknowledged sale is retracted. |
| The undo log is within the store's quota | It is truncated at a quarter of that | Refusing reports would cut a store off whenever the archive is down. The truncated range is a sealed gap. |

A reset's fragments take effect one by one, each for an interval of keys. Staging them would keep every store's whole slice table in
memory twice after a restore, and a partly overwritten table is no less true than the restored one. One scan of the table indexes the
account slices for all stores; a scan for each store would visit every account 1,800 times. Neither alternative was measured.

## Wrong guesses

- I first kept the order of 0.3.0's fence, in which surviving directives precede the catalog pages. An import row then names an item that
  a rebuilt store does not know yet. Rows and stock records now follow the pages.
- I then sorted stock records before rows. The shard marks an item as counted when it issues the row, so the store would have skipped it.
- Keeping every pending row across a rebuild counted it twice if the lost store had logged it. The rebuild now drops the rows of the items
  that its reports have counted.
- A fence sent the list of blocked items only if the shard had ever blocked one. After a restore, a store can hold a block that the shard
  never had, so every fence sends it.
- An item that a reset recreates after a lossy restore has sales before its product row is imported again, so that row was skipped. A
  system test found it; my unit test had used a delivered item.

## Checks

`ResetTest` runs 200 random schedules of 300 steps with three stores, in which the shard loses the end of its log at random points. Afterwards
every balance, slice, exclusive part and stock record equals the stores'. Replicas that restored a snapshot in between stay equal byte for byte.

I removed 22 rules, one at a time, and ran the 243 cases of `HeldOutputsTest`, `ResetTest`, `LossyRestoreTest` and `StoreBranchTest`. Each
removal failed at least one.

| Removed | Failures |
|---|---|
| Adopting the store's directive number | 203 |
| Overwriting slices | 187 |
| Overwriting standby parts | 175 |
| Staging | 11 |
| Deferring claims | 6 |
| Each of the other 17 | 1 or 2 |

The time of a reset at 1,800 stores, and the cost of the undo log in a storm, were not measured.

## Limits

- A lossy restore whose clock is behind the time of a later restore that the old copy lacks gets too low an incarnation, and the stores
  ignore the shard. Correct the clock, and restore again.
- Directive numbers could not tell a lost block from a lifted one. [Block versions](block-versions.md) replaced that rule.
- Without a repository, the shard cannot detect its own rollback, because reports no longer carry evidence for that.
