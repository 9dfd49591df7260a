# Pickups in a cut delayed the merge

- **Found by** an independent tester, a model: `pickups_in_cut_delay_merge.py`.
- **Symptom.** 3,000 pickups of 60 lines took 141 s to merge at 256 kbit/s. The same baskets as sales took 4 s.
- **Cause.** A report listed each line of each replaced order with its position, and ended at 4,000 of them, so each of its 45 parts repeated the keys too.
- **Fix.** The shard reads kept units only to list sales of blocked items, and needs only to know that it has merged their order. If the store knows that, it reports one sum for each item.
- **Test.** `BlockedItemTest.pickupsOfEarlierOrdersAreListedFromOneSumForEachItem`.
- **Cost.** None: the message has no new field.

Voids and decreases of earlier orders still need their positions, because the shard takes them from the backlog that sold them. A message with more than 512 such lines is therefore
compressed, from version 5: `StoreMessagesTest`. The same script with 3,000 voids instead of pickups then passed too. Other reports are not compressed, because that would cost a storm's
recovering leaders time on their event loops.
