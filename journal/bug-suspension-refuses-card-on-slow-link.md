# A lease suspension refuses a gift card on a slow link

- **Found by** a model that tested sales with one shard down. **Open.**
- **Symptom.** At a round trip of 300 ms and 10 sales of standby units a second, 14, 3 and 3 of 24 valid cards got a final 409. Without those sales,
  or at 200 ms, none did. Commit 4f1e7af5, which refused the standby sales, refused 2 of 24 cards in one run. The machine was loaded.
- **Cause,** by reading. A suspension abandons the borrow in flight. The new epoch and the lender's recall then exceed the borrow timeout of 1 s.
- **Fix.** None was attempted.
- **Test.** `suspension_refuses_gift_card.py` is expected to fail.
