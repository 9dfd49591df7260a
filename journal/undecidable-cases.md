# Cases that no record decides

Each case has two histories that leave equal disks and equal requests, and need different answers. A model checked each pair against the code, and
tried to find a record that would separate them. [The salvage](exact-salvage.md) and [the stock ledger](stock-ledger-only-adds.md) have further pairs.

| Case | One history | The other | What was tried against it |
|---|---|---|---|
| A delayed charge is retried by an operator | The first request was lost, so the retry must be sent | It is still in the network, or in a paused process | A deadline only bounds when the hub writes. Only the supplier can refuse a late request. |
| Hubs without a repository are reverted unnoticed | They were stopped with the charge pending, so it must be sent | They sent it, and their disks were reverted | [The charge's store now witnesses each attempt](bug-reverted-hubs-repeat-charge.md), which leaves the seconds before a cut is detected. |
| Hubs start on disks from an outage of their repository, and have read no record of a change | They were stopped in the outage, and must serve without the repository (P5) | They left it, wrote on, and were reverted, `node.json` too, before it returned | The old repository got no request after the copy. Only the new one, whose URL these disks lack, and the stores know, and the first store that reports decides it. Waiting for one has no end if all are cut off. |
| Hubs without a repository and a store are both restored, and the till sends a charge | Its first attempt never arrived | The lost disks had run it | Doubting every charge after a lossy restore has no end, because a till may retry at any time. The key is equal, so a supplier that deduplicates is paid once. |
| A till reuses a sequence for an equal gift-card issue | A retry, whose answer was lost | Another customer | Only the till knows, and `reference` or `client_secret` is where it can say so. |
| An issue is retried after hubs and store were rolled back across a new seed | The lost branch issued a card | It never got the request | One code for both needs a seed that the old disks determine, which a revocation must prevent. This does not hold if the revocation precedes the issue: new credentials could carry the seed ([G11](bug-g11-gift-cards-after-rollback.md)). |
| An issue is retried after hubs and store were rolled back across the first rebuild of a store whose seed is from 0.3.0 | The rebuilt branch issued a card | It never got the request | The old disks have only the random seed, and the rebuilt nodes cannot have it: it was on the destroyed disks alone. So the codes differ, and a salvage cannot cancel one, by the reused sequence above. Adopting the derived seed at the upgrade moves the case to a rollback across the upgrade, where the old copy runs 0.3.0's code. |
| A found log has an operation in a sealed gap, but not the event at which the gap's reports ended | The shard merged this branch, so the balances have the operation | It merged another branch, with another sale of the same items | The till has a receipt in both, and the gap's sums are equal. No decision is right in both: `--confirm` counts it twice in the first, and `--reject` omits it in the second. A decision "history only" would have the balances of `--reject`, and would hide the omission from the audit. Rejecting and then counting gives the right stock in both. |
| A confirmed sale with `goods_in_hand` has no outcome, and exceeds the record | A slice covered it, so the record is negative and the balance lower | The slice was empty, so the units were found, and the balance stays | The slices are in the state that the damage has destroyed, and no history has them. The salvage refuses the confirmation. |
| A confirmed count without `corrects` has no outcome, and follows a count and a hub adjustment within an hour | The store had heard of the adjustment, so it is a new count | It had not, so it is a correction under the first count's stamp | The directive's Raft entry may be compacted, and no history has it. The salvage refuses the confirmation. |
| A refusal in a cut, and all disks are lost | The store refused the request | It never arrived | No message left the store. Expiring every sequence would refuse each till's next sale. |
| A store ran from an old copy, and a sale is voided | The lost branch refunded it in a cut | It did not | A found disk shows what that branch did until it was copied, but not that no other ran. |
| An unblock or a discard without `If-Match` | A proxy delivers an abandoned request | An operator sends a new one | The bytes are equal. |
| The backup ends with an unblock pending for a live session of a store of 0.3.0, and the store still has the block | The store was cut off, and nothing followed, so the item is unblocked | The item was blocked again while the repository was down. A reply brought the store that pending block but no directive, which changed none of its state. | Version 4 records [the block's version](block-versions.md). Release 0.3.0 records nothing for a pending block, and its Raft entry is gone after the next snapshot. The item stays blocked. |
| A sequence that release 0.2.0 has pruned | The pruned request was this one | It was another | The block has no hash. The salvage lists the operation. |
| A loss follows another store's count of 0, while a backorder is reserved | The goods went to that store's other customers, so the backorder is open | That store had unrecorded goods, and the loss includes the handover | No operation records a handover. [The reserve](backorder-reserve.md) has the numbers. |
| Migrated hubs have an item with 20 imported units, an adjustment of 20, and a store's record of 20. A backlog has a gain of 5 from before the adjustment. | The record's row followed the adjustment, so the gain located imported units: 40 | It preceded the gain, which therefore found new units: 45 | With a stock import before the gain and another after the adjustment, the feed has both times, but [only a hash of their rows](migrated-periods.md). A count of 0.2.0 in the row's place is undecidable only once its history is pruned: see [below](#a-count-of-release-020). |
| A void of a delivery of eggs, a count of 24 milk, and a delivery of 24 milk | The eggs were a mistyped sku, so the count includes the milk | The eggs never came, and the milk is new | Only the till knows, and `replaces` is where it can say so. |
| A void of 240 units, a count of 4, and a delivery of 24 | The right delivery had 24, of which 20 were stolen | None came, 4 were unrecorded, and the 24 are new | The same |
| A damaged file of truncated entries | It held an acknowledged sale | It held none | The salvage lists the file. A second copy would only move the case to two flipped bits. |
| A retired store's salvage is lost, and so is the deployment directory's record | The salvage ran after the copy | It never ran | A retired store has no node. `finish-restore` lists all retired stores. |

## Not undecidable

Two cases were listed as such, but a larger record decides them. They are limits of capacity, and neither gives a wrong answer: the operation is listed as
unconfirmed, and the audit fails until it is decided.

- A reused sequence that precedes the store's last 130,000 pruned operations. Four bytes for each pruned operation would decide it.
- A truncated request whose refusal is older than seven days and 16,384 later refusals. A file of all refusals' hashes would decide it ([K4](bug-k4-pruned-identities-and-expired-outcomes.md)).

### A count of release 0.2.0

A model that did not write the argument for the migrated hubs reviewed it, by reading. Its numbers hold. By the formula of docs/stock.md, the first history
leaves 15 units unlocated beside a record of 25, and the second 20. Before the backlog is merged, both have a record of 20 and a balance of 40.

It rejected the argument for counts. That said that the archive has a count's time, but differs between the hubs, so that the replicas of a migration could not
agree on it. They need not agree: [one replica converts](hub-migration.md#which-log-wins), and the other two copy its snapshot. The audit that must precede
the upgrade also shows that the archives are complete up to then. So the two histories leave different disks, and the migration merely does not read the
record that separates them. The same holds for rows if all stock imports lie on one side of the adjustment.

The case is therefore an open bug, which `backlog_count_precedes_version_2_adjustment.py` shows. A fix must read the archives of every store's home shard, which
can be on other hosts, while the hubs are stopped. It was not built.

The archives do not decide every count either. A period needs each count's difference from the record, and 0.2.0 archived only the counted quantity. So a
fix must replay the store's operations since its previous count, and a first count has none: it follows a row, which no archive has. Take 25 imported units,
a backlog's gain of 5 at store 1, an adjustment of 20, and then a count of 25 at store 2. These numbers are from the formula, and from reading 0.2.0:

| Store 2's row, before the gain | Its count's gain | Before the backlog | After it |
|---|---|---|---|
| 10 | 15 | A record of 25, a balance of 45, no new stock in the feed | 45 |
| 25 | 0 | The same | 50 |

The failing scenario has no count after its adjustment, so a time for each item's last count would pass it. That would leave every item that another store
has counted since.

### A consumer that only skips ids

`restore_repeats_count_for_old_consumer.py` needs the distinct ids of the lost and the restored feed to sum to the balance, whatever the consumer has read of
the lost one. Neither option below was built.

| Option | Why it is not a fix |
|---|---|
| Derive the id from the count, as 0.3.0 did | It passes the scenario. But which count changes the balance depends on the merge order, which the restore loses. With 10 units unlocated and gains of 10 at two stores, the lost feed has +10 for the store that was merged last, and the restored feed may have it for the other. A report also has one entry for all its counts of an item. |
| Omit the repeated entries after the 409 | The cursor has one position for each shard, and not the totals that the consumer has read of each item. The entries behind that position are lost. |

Only a value that replaces the consumer's sum is independent of what it has read, and that is `derived_total`.
