# The testers' scenarios on version 4

Independent testers, models, wrote 162 scenarios against the releases up to 0.3.0. They run on real processes, and are not in this
repository. They were ported to the runbooks of version 4. [A second port](#the-second-port) ran them all on one commit. For the first, the table counts each scenario under
the last commit that ran it. The machine's 32 cores had a load of 60 to 200 during the last runs.

| Commit | Scenarios | Passed | Failed |
|---|---|---|---|
| `dfaaf852` | 82 | 82 | 0 |
| `c0ed5833` | 80 | 79 | 1 |

`count_removes_later_delivery` fails, with a balance of 14 instead of 24. Another store's sale and the count deduct the same 10 units.
[No record decides that case](stock-ledger-only-adds.md), and it is a known issue. `release_gap_salvaged_twice` failed at `c6ab6254`, and now passes.

## What the port changed

- A restore replays the repository. A resync of an intact store became a salvage, and hubs upgrade stopped.
- Scenarios with hubs of mixed releases attempt the rolling upgrade, require its refusal, and start the old release again. They
  no longer test a mixed shard, because none can exist.
- A balance subtracts `shortfall`.
- `business_date` no longer holds free text, so scenarios that need a large history send up to twice the operations.
- `restore_omits_retired_store` counts only sales. It failed with 21 operations for 20 sales before that change.

## Failures that the scripts caused

Each passes with its assertions unchanged.

| Scenario | Result | Cause | Change |
|---|---|---|---|
| `hubs_from_old_copies_lose_history` | It read 4,829 of 8,000 sales | It read one page, and the port doubled the sales. The docs of 0.3.0 already end a page before 13 MiB. | It follows `next`, and reads all 8,000. |
| `adjustments_saturate_balance` | 500 of 2,400 adjustments in 240 s | Each waits for the store, as below. Release 0.3.0 also stops at 500. | 100 connections instead of one: 46 s in all |
| `mixed_hubs_drop_acknowledged_writes` | `is_resolved=true` listed an unresolved action | After the refusal, the restarted hub of 0.1.0 answered. That release has no such filter. | It sends its requests after the stopped upgrade. |

### Why an adjustment takes 0.5 s

The first guess was the wait for the repository, and it was wrong. An adjustment answers once the connected stores have applied it, and a
store acknowledges a grant that no sale awaits only in its next report. A client that sends one after another thus gets one for each report.
Medians of 25 sequential requests, in ms, as the range over the three hubs:

| | 0.3.0 | Version 4 |
|---|---|---|
| An adjustment of 10^15 | 493 to 528 | 500 to 519 |
| An adjustment of 1 | 67 to 305 | 86 to 343 |
| A `PUT` of an item's name | 66 to 91 | 49 to 68 |
| The leader's wait for the backup, mean of 80 | | 14 |
| A synced file and directory, for comparison | 5 | 5 |

## The second port

The first port was not kept, so it was written again with the changes above. The first restored only from the repository. The second also
runs the 19 scenarios that restore the hubs on chains without one, by "Restore from an old copy", which is their original trigger. The load was 60 to 80.

| Commit | Scenarios | Passed | Failed | Errors |
|---|---|---|---|---|
| `dd60e90a` | All 162 | 161 | `count_removes_later_delivery` | 3 in the first attempt, which then passed |
| `dd60e90a` | The 19, from an old copy | 15 | The 4 below | 0 |

`adjustments_saturate_balance` had started before it got its 100 connections, and the two scenarios of generated clients lacked the generator's jar.

| From an old copy | Result | Cause | Change, after which it passes |
|---|---|---|---|
| `rollback_to_pending_issue_loses_gift_card` | An acknowledged card got 404, and the audit passed | **A regression:** it passes on 0.3.0. | [The product](bug-g11-gift-cards-after-rollback.md#version-4-lost-the-fix) |
| `hub_restore_after_rebuild` | 20 sales were missing, and two stores never reset | A store that has restarted since the copy needs a salvage. The audit said so, but the runbook said to wait, and `backup status` to rebuild or retire. | The runbook and two messages name the salvage, and the scenario runs it. |
| `resync_merges_before_adjustments` | 200 units instead of 100 | It repeated a lost adjustment without `effective_at`, so that followed the count. | It sends `effective_at`, as docs/stock.md requires. The runbook now names the consequence. |
| `restore_repeats_count_in_feed` | The consumer had 80 instead of 90 | It added a count's adjustment again after 409 `ledger_restored`. | It then takes `derived_total`, as the changelog requires. |

The last two scripts passed with a repository before these changes, and keep their steps there.

### A model's review of the second port

A model that did not write the port read its whole diff against the original scripts. It ran none of them.

| Change | Verdict | Reason |
|---|---|---|
| A balance subtracts `shortfall` | Stricter | Otherwise a negative balance would read as 0, and `salvage_oversells_while_connected` would miss an oversell that was booked as shortfall. |
| A forced salvage replaces the resync of an intact store | As strict | It requires that the store restarts in a new generation, which was the trigger. The assertions and timeouts are unchanged. |
| The restore runbook replaces the resync after a restore | As strict, from an old copy | With a repository nothing is lost, so those 19 scenarios miss their triggers. Only their runs from an old copy count as the originals. |
| More operations without `business_date` | As strict | Each count rose by the factor that the text lost, so the bytes of text are equal within 1%. |
| `adjustments_saturate_balance` | As strict | The same 2,400 adjustments and the same equality. Their order does not matter to a sum, and the connections add races. |
| `restore_omits_retired_store` | As strict | It still requires exactly 20 sales. The 21st operation was the import row, which is now a documented count. |
| `hub_restore_after_rebuild` | Justified | Its assertions are unchanged, and the salvage takes the place of the resync, with no extra disk. The runbook gained that step only after the failure. |
| `resync_merges_before_adjustments`, from an old copy | Justified, but weaker | The operator now needs a value that only a consumer of the feed has. Without it the balance is 200 instead of 100, which the runbook states, with its remedy. No scenario checks that remedy. |
| `restore_repeats_count_in_feed`, from an old copy | **Rejected as a pass of the original** | Its consumer follows the manual of 0.3.0, "skip each `id` that you already have", and gets 80 instead of 90. The port tests another consumer. The changelog required that change, but did not say that an unchanged consumer gets a wrong balance. It now does, and the case is a known issue. |
| The scenarios with hubs of mixed releases | Justified, but they test something else | No mixed shard can exist. They show that an unmigrated hub refuses to start and changes no file, and that the migration works. Their docstrings and controls still describe the old triggers. |
| `history_run` and its support files | Not ported | It is not among the 162, and its balances ignore `shortfall`. [Its earlier repair](#the-testers-history-checker) was not kept. |

### The main job

`bench peak --baskets --cut 1,2` sold the Complete Journey baskets for 60 s at 3 stores and 2 shards. Three leaders were killed in the cut, and two after the heal.
Each earlier release had first sold about 1,800 operations through a cut, and left a backlog of 200 baskets for the migration. The benchmark compares each
acknowledged operation with all three hubs. A script then compared the hubs' items, balances and histories with each other and with the earlier history, and each
store's three slice digests, and ran `audit --strict` and `backup verify`. All eight runs passed.

| Operations after the migration | A new chain | From 0.1.0 | From 0.2.0 | From 0.3.0 |
|---|---|---|---|---|
| `dd60e90a` | 6,311 | 6,338 | 6,257 | 6,153 |
| `8bd200d0` | 6,200 | 6,470 | 6,167 | 6,197 |

## `undone_delivery_keeps_oversell_limit`

The reported timeout did not recur, and the script is unchanged. On 0.3.0 it shows the oversell: 72 units sold of 36, with a limit of
804. On version 4 it passes, and so does its control.

## The testers' history checker

Its run on `dfaaf852` flagged 13 rules, and its record was not kept. So seed 1 ran again on `c0ed5833`: 22,579 calls and 29 faults.
The old rules flag the cases below in that record, and the repaired rules none. Seed 2, which ran after the repair, passes too: 17,023 calls
and 26 faults. Neither run had a disaster, so the rules for disasters have not run on version 4.

| Rule | Cases | Cause | The repaired rule |
|---|---|---|---|
| T15, a refused reversal | 4 | In each, a return preceded its sale. That counts against the sale. | Counts it, up to the sale's quantities |
| H6, the quantity of `blocked_item_sold` | 4 | The hub [adds back](bug-c6-unlisted-blocked-sales.md) the voids of earlier sales. | Subtracts only voids of sales in the range, and still requires equality |
| S10, `found_limit` | 10 | All are of one item. Cancelled finds exceeded its balance, and a shortfall raises the limit. No read saw that shortfall: it follows from the history. | Adds only the earlier decreases that can have exceeded the balance |
| G4, `oversell_limit` | 1 | The rule took the final limit, but a default limit can fall. | Takes the highest limit that was read until then |
| T14, an invalid void | 5 | Deliveries and write-offs can be voided. | Requires `voided_delivery` or `voided_write_off` exactly for those, and forbids `not_a_sale` for them |
| H1, S1, S2, S3, T10 and T19: balances and records | 9, 5, 18, 1, 2, 3 | The model ignored those voids, and `shortfall`. | Books both. A void leaves a record that was counted since. |
| S13, cancelled finds | A crash | A cancellation that an adjustment causes has no `store`. | Sums by item |
| T18, a read outcome | 1 in the first run | The read of a gift-card issue omits `amount` and `reference`, as documented. | Expects exactly that |
| S4, a count's effect | 3 in the first run | The probe stopped a loss at a balance of 0, and its count could be taken for a correction. | Expects the shortfall and the reserve, and sends `"corrects": null` |

One S4 case of the first run is not traced: a loss of 7 left 2 units `reserved_for_backorders`. A correction by the one-hour rule would do that.

Two rules were too weak. Import rows are now counts in the history, which had turned the exact check of finds into a range: it is exact again, for
each item. And a record without its last checkpoint passed, with most rules skipped: that is now an error.

Seven errors were planted in the passing record, one each for H6, T15, T12, S1, S3, S10 and G4. The checker found each.
