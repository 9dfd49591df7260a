# A lease suspension refuses a gift card on a slow link

- **Found by** a model that tested sales with one shard down. **Fixed up to a round trip of 300 ms, and open above.**
- **Symptom.** At a round trip of 300 ms and 10 sales of standby units a second, 14, 3 and 3 of 24 valid cards got a final 409. Without those sales,
  or at 200 ms, none did. Commit 4f1e7af5, which refused the standby sales, refused 2 of 24 cards in one run. The machine was loaded.
- **Causes,** from each payment's timing. A borrow with a recall takes two round trips, about 650 ms of its timeout of 1 s.
  1. A suspension's fence cancels a grant in flight, which costs a third round trip.
  2. The new epoch waits 30 to 150 ms for a reply.
  3. The window of four reports adds up to 350 ms. That alone refused 2 of 24 cards in one of two runs without any suspension.
- **Failed attempt.** The store began the new epoch without a reply, and had a window of eight. Without suspensions, every payment then took under 700 ms. With them,
  3 and 0 of 24 were refused, against 5, 1, 6 and 3 before, and many took over 950 ms. The machine was loaded. It was not kept: it does not remove the refusals, and
  doubles the reports that a store can queue at an overloaded shard.
- **Why the first cause remains.** A sale within `slice_if_cut` must be accepted within 1 s, and [needs a new epoch](bug-n64-partitioned-cause-of-live-shard.md). While
  borrows overlap, every such moment interrupts one. Restarting that borrow's timeout would break the promise that no sale waits longer than 1 s.

## The fix

A fence costs a borrow one round trip from that moment. So it harms only a borrow with less than a round trip of its timeout left, and the
failed attempt lacked the choice of that moment. A borrow with a recall needs two round trips, so half the timeout is enough for one.

1. `SuspensionScheduler` delays a suspension while a borrow that the whole slice does not cover is older than half the timeout.
2. A sale whose borrow times out has no time left for that. While other sales borrow, it asks for the suspension after half its timeout.
3. The next epoch begins on the remaining lease, if the shard's last reply permitted an epoch.
4. Borrows and releases have a window of eight reports, which is what a shard queues for a store. Other reports keep four. A window of 16 was no better.

`SuspensionTest` reproduces the scenario on virtual time, with 48 payments and 10 standby sales a second. The four changes were measured only together.

| Round trip | Refused at 20 payments a second | At 5 | At 1.7 |
|---|---|---|---|
| 300 ms, before | 11 | 12 | 4 |
| 350 ms, before | | 24 | |
| 300 ms | 0 | 0 | 0 |
| 350 ms | 12 | 0 | 0 |
| 400 ms | 14 | 15 | 1 |
| 450 ms | 25 | 18 | 3 |

At 300 ms, none was refused at any of ten rates from 1.7 to 25 a second, and no sale took over 1,001 ms. On real processes,
`regressions/suspension_refuses_gift_card.py` refused no card in three runs on a busy machine, with the window of 16.

**Cost.** While other sales borrow, a standby sale no longer awaits a grant that takes over 500 ms, so it spends standby units more often.

**What remains.** If late borrows overlap for half a timeout, the suspension interrupts one, which then needs three round trips. Only an epoch that keeps the
previous one's grants would remove that. It was not built: it changes the fence at both ends, and the store's state.
