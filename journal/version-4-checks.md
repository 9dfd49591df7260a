# Checks of format version 4

These checks ran on development builds, on one shared 32-core machine. The testers and the reviewer were models, and their finds are
model-labelled. The [review of the changed tests](version-4-test-review.md) has its own page.

## Seeds

A seed does not give the same run on two commits whose protocols differ, so a failure that disappears is not shown to be fixed.

| Kind | Seeds | Build | Failed | Causes |
|---|---|---|---|---|
| Faults | 100 to 299 | First integration | 20 of 200 | Errors of the model, and three bugs, all fixed |
| Faults | 300 to 449 | After those fixes | 0 of 150 | |
| Disasters | 100 to 299 | First integration | 7 of 200 | After the fixes, 2 of 250: one fixed, and one after a restore that lost operations |
| Faults | 600000 to 600999 | `dfbf0a9d` | 35 of 1,000 | See below |
| Disasters | 600000 to 600999 | `dfbf0a9d` | 5 of 1,000 | See below |
| Faults | 700000 to 700399 | `ff2df3ce` | **11 of 400** | Not traced: 6 balances and 3 stores' sums differ from the recomputed ones (700082, 700090, 700125, 700142, 700229, 700386; 700218, 700228, 700272), one compensation (700076), and one cause of a write-off (700311) |

The differing sums and balances were later [traced to the store's voids](stock-history-replay.md), and fixed. The next two tables give the
state before that.

The 35 failures under faults:

| Count | Check | Seeds | State |
|---|---|---|---|
| 18 | The cause of a refused write-off | 600054 and others | The model lacked the write-off limit, and now has it. The new check is weak: any record of another store justifies `held_elsewhere`. |
| 7 | The found limit | 600089 and others | The model lacked the extra limit of final finds, and now has it. |
| 6 | A balance differs from the recomputed one | 600140, 600534, 600574, 600617, 600914, 600951 | **Open.** 600140 is the known issue of `drawn` after a voided delivery. The others are not traced. 600140, 600534 and 600617 also fail on `ff2df3ce`. |
| 1 | A store's sums differ from the recomputed ones | 600963 | **Open**, not traced. 600376 fails like this on `ff2df3ce`. |
| 3 | P5: compensations and shortfall | 600219, 600475, 600674 | **Open**, not traced. They pass on `ff2df3ce`, where 600089 has 9 units compensated for a deficit of 7. |

The 5 failures under disasters:

| Seed | Failure | State |
|---|---|---|
| 600024 | An adjustment's answer | An error of the test, fixed |
| 600264 | A salvage names an item that a restore lost | Fixed |
| 600454 | The audit reports an account whose points cancel out | Fixed |
| 600432 | The archives are lost without a repository, and an old copy's operations are listed as `sealed_gap`. The next salvage took the store's restart, or its later reports, for proof of their merge, and added them to the history without their sums. | Fixed: `SealedGapDecisionTest` |
| 600776 | The simulated operator confirmed `sealed_gap` operations that the balances included | An error of the test, fixed. A real operator has no receipt that tells this either. |

The first guess was that both seeds were the operator's error. Seed 600432 still failed with a correct operator, and printed
"3 operations salvaged" after two of the three were rejected.

Sweeps with the [restored checks](changed-tests.md), except the first:

| Kind | Seeds | Build | Failed | Causes |
|---|---|---|---|---|
| Disasters | 810000 to 810149 | `dfaaf852` | 0 of 150 | |
| Faults | 820000 to 820119 | `dfaaf852`, new model | 2 of 120 | An error of the new found limit's model, fixed |
| Disasters | 830000 to 830399 | The same, with the fix of 600432 | 4 of 400 | Three like 600264, and an error of the test (830120). All pass at `38c880cf`. |
| Faults | 840000 to 840199 | Before `0ee53ab4` | 2 of 200 | A store's sums differ (840013, 840168). Not traced; both pass with `0ee53ab4`, which changes those sums and their model. |

### The last sweeps

Each failing run was replayed on its own build with only the fix added, and then passed. The sweeps did not stop at a failure. The simulation of one build is
deterministic, so no run was repeated for another result.

| Build | First seed | Faults | Disasters | Orders, of both kinds | Members, of both kinds |
|---|---|---|---|---|---|
| `605cd58d` | 1000000 | 1 of 501 failed | 0 of 500 | 0 of 200 | 2 of 200 |
| `a86d6609`, with `1defd201` and `d7dcc093` | 1100000 | 3 of 1,000 | 2 of 1,000 | 0 of 204 | 0 of 204 |
| `0266fe7a` | 1200000 | 1 of 480 | 0 of 479 | | |

So **no build has passed 1,000 new seeds of either kind.** The last sweep was stopped early, for lack of time.

| Seed | Failure | Wrong | Fix |
|---|---|---|---|
| Faults 1000146 | 19 units compensated for a decrease of 11 | The product | `1defd201`: [a loss released its own report's reserve](backorder-reserve.md#later-finds) |
| Members, disasters 1000062 | A signup removed the block of an unknown account | The model | `d7dcc093` |
| Members, faults 1000087 | An import kept such a block | The model | `3000851a`. The review had found it by reading. |
| Faults 1100542 | 14 units found, above a limit of 13 | The product | `4dfb9f0f`: a shortfall of units that were settled before did not cap the raised limit |
| Faults 1100582 | 2 oversold units became shortfall | The product | `4dfb9f0f`: a correction's negative `cleared` made a new count's cleared gain look like goods |
| Disasters 1100664 | The audit lists a card without an issue, whose payment and void cancel out | The product | `1a640fb0`. The fix of 600454 had covered only accounts. |
| Faults 1100769 | A shortfall without a removal in the feed | The model | `0266fe7a`: a count's gain had netted the cancelled finds of its merge |
| Disasters 1100798 | A hub lacks a "surviving" write-off | The model | `0266fe7a`: the old copy had only a Raft entry without an effect. The entry that accepted it was destroyed. |
| Faults 1200005 | A second compensation in one epoch, without a removal in the feed | The model, as far as traced | The next count had absorbed a lower correction, which revealed an earlier overrun, as docs/stock.md allows. No twin confirms its quantity of 3. |

In both compensation bugs, one report of a whole backlog gave another result than the same backlog in staged reports. `ReportSplitTest` missed them: it compares those
compensations only without finds and corrections, and its item starts without debt.

The extended `PlantedBugTest` detected all 14 bugs at `605cd58d`. With the final models, three were tried again and detected: no settlement wait, no cancelled find
and no oversell limit. The search for a renewed standby part ran into a timeout of 7 minutes on an overloaded machine.

## Testers on real processes

| Subject | Held | Finds |
|---|---|---|
| Backup and restore | 16 restores lost none of 15,471 operations and 1,420 hub writes | 7, all fixed |
| Stock | 29,067 operations appeared exactly once | 8: 6 fixed, one half fixed, one open |
| The main job, on a new chain and after upgrades from 0.1.0, 0.2.0 and 0.3.0 | 6,056, 6,498, 6,827 and 6,801 sales appeared exactly once | 5 wrong answers after a migration: 3 fixed, one covered by a fix but not run again, and `backlog_count_precedes_migrated_adjustment.py` |
| Stock, at `a2fa5960` | About 133,000 requests under cuts and kills; 1,778 histories without a mistake ended exact; 12 of 4,190 pairs with and without an undone mistake differed | 5: 4 fixed, and `count_before_undo_hides_overrun.py`. The pairs were not compared again. |
| Backup and salvage, at `163d9d92` | 12 restores, with the repository healthy, slow, full, hung, flaky and down, lost none of 22,555 operations and 1,445 hub writes. None of 2,340 charges ran twice; 18 actions ended `in_doubt`. | 5: one fixed, and `salvage_without_repository_stops_tills.py`, `restore_reorders_adjustment.py`, `second_restore_undoes_unblock.py`, `restore_lifts_repeated_block.py` |

The second stock tester left leads that it did not isolate: a reversal that reserves units wrongly, a correction that erases reserved debt, a
connected sale that races a count and becomes debt, a final find that survives the correction of another store's count, and a shortfall without an
entry in `/v1/recounts`.

## The history checker

One run with `--disasters` passed. One run without failed only `FIND_IS_WITHIN_LIMIT`, which did not allow for shortfalls and was
[loosened](changed-tests.md). Six later runs follow, and [four more](#the-independent-check) below.

| Seed | Build | Run | Result |
|---|---|---|---|
| 81001 | `dfaaf852` | `--disasters` | **Failed** `GIFT_CARD_BALANCE_MATCHES_HISTORY`: a card of 79 is in no operation |
| 81002 | `dfaaf852` | Faults | Passed |
| 81003, 81004 | `a6d2aee0` | `--disasters` | Passed |
| 81005 | `a6d2aee0` | `--disasters` | **Failed** the same rule: a card of 119 |
| 81006 | `0ee53ab4` | Faults, 240 s instead of 300 | Passed |

In both failures a hub had issued the card, and the store was destroyed or restored before its till got an answer. That is a limit
in docs/recovery.md, and the hubs list the issue as unconfirmed. The checker now allows exactly that, and both histories pass it. Two runs of four
show that the limit is common under load, and by that limit the card stays in the ledger.

## Scenarios of earlier testers

See [their results](tester-scenarios.md).

## The independent check

The checker was a model that wrote none of the product. It listed the promises of the brief and the manual, recorded every attempt and answer on real
processes (3 stores, 2 shards, 20 ms between sites), and checked that record with a program of its own. That program flagged 10 of 10 edits
that were planted in a passing record. Its load script started from an earlier tester's.

| Promise | Check |
|---|---|
| P1 | Each accepted request is once in the feed and at each hub, with its fields, and no refused one is. A replay has the first outcome. |
| P2, P5, S3 | 60 scarce items stay within `oversell_limit`, each overrun equals its compensations, the final slices fit the balance, and the hubs have merged 60 s after the last fault. |
| P3, P4 | A cut-off store refuses what has the rule *block*. Racing signups and issues have one winner. Each charge has one idempotency key, and none leaves in its cut. |
| Orders | An order fits the record, and ends once. A pickup is accepted in every mode. The list of open orders is current. Some go through the relay. |
| Stock | An exact model of counts, corrections, voided deliveries and write-offs, and transfers gives each `difference`, store read, record, balance and transfer discrepancy. |
| Members | Loads, transfers, replacements and point adjustments give each balance. No card is overspent, and a blocked key neither spends nor receives. |
| Availability | Each `stock` is a past record, never goes back except after a restore, and is no older than `silence_ms` and 2 s. |
| Statements | Final statements, day totals and liabilities follow from the accepted requests. |
| Backup | All of this holds across a restore. The audit and `backup verify` pass. From seed 4 on, each acknowledged hub write survives once. |

Three schedules of faults ran at the same time: kills, pauses and wiped disks in the stores; cuts of up to 40 s, one-way and flapping; and at the hubs
kills, pauses, wiped disks, a lost hub, a cut hub, a repository outage, the loss of all hubs with a restore, and moves of a leading replica.

| Seed | Build | Requests | Faults | Result |
|---|---|---|---|---|
| 1 | `86757408` | 15,962 | 20 | **Failed** the age of availability, in one read. An error of the script then ended it before the final reads. |
| 2 | `86757408` | 15,745 | 24 | Passed, with 35 oversold items |
| 3 | `86757408` | 19,612 | 26, with 3 restores and 3 moves | Passed |
| 4 | `86757408` | 20,760 | 16, with 2 losses of all hubs during a repository outage | **Failed**: one card was overspent by 119 |
| 5 | `2c1d089c` | 22,759 | 22, with one such loss | **Failed** both: the age of availability, and a card that was overspent by 3 |
| 94001 to 94004 | `86757408` | | `bin/check-history --disasters` | All four passed |

- **The age of availability was a bug,** fixed by `f1555cd3`. A shard without a leader expires no session, and its next leader measured `silence_ms` from any report, even a probe or an
  unmerged part. So a store was `connected`, with 241 ms of silence and figures that were 10 s old. With a backlog of one sale, 1 of 8 outages showed it, and none of 4 cuts of all links. With
  10,000 changed items at 1 Mbit/s both of 2 did, and a cut of only the store's link did not.
- **The overspent cards are a [documented limit](../docs/protocol.md#restores).** A store spent the value during the repository outage, and was cut off
  when the restored hubs started, so another store transferred it again. Each overrun has one compensation.

This check covers neither S1, S2, unlocated stock, goods in hand, returns, interrupted moves, nor a supplier that cannot deduplicate.
