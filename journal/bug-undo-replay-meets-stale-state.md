# An undo's replay meets a stale state

**Found by** [the oracle](stock-oracle.md), once [the freeing rules](freed-reserve.md) were switched off. They had hidden these among 190 other failures.

**Symptom.** After its last undo, a history had a higher balance than its twin without the mistakes, or lacked a compensation.

| The oracle's history, which failed before | Cause | Fix |
|---|---|---|
| `correction_ends_counted_draw_in_hand` | A revision lowered a count's drawn units, but not those in hand, which then freed another sale. | It lowers both. |
| `correction_follows_early_reversal` | The replay dropped an earlier reversal if another adjustment had followed its original. | A reversal needs no earlier entry, so it is always replayed. |
| `corrected_gain_meets_earlier_void` | A count without an entry met no reserve and no doubtful units. | It meets the whole state of the next entry. |
| `corrected_gain_locates_no_later_adjustment` | That count located the units of a later adjustment. | It meets what the periods say it has located. |
| `reversal_reaches_backlog_before_correction` | An adjustment is replayed after all entries with earlier stamps, so the backlogs before the last of them kept its units. | Those backlogs get the reversal itself. |

**Cost.** None per sale or count. The last three come from counts and adjustments that have no entry. An entry for each would remove that inference, but costs a record for each of a stocktake's 65 million counts.
