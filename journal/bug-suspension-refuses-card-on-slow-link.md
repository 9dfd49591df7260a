# A lease suspension refuses a gift card on a slow link

- **Found by** a model that tested sales with one shard down. **Open.**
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
- **Test.** `suspension_refuses_gift_card.py` is expected to fail.
