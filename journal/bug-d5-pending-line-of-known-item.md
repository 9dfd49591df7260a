# D5: an accepted delivery was never booked

- **Found by** an independent tester, a model.
- **Symptom.** Of 72 units that arrived while their item was being created, one stayed a pending line of a known item.
- **Cause.** Only a catalog page booked pending lines. A request that was parsed before the page and committed after it missed that.
- **Fix.** From format version 3, a delivery with pending lines books those whose items are in the catalog. A line that an earlier
  release left is booked with the next catalog page.
- **Cost.** Such a delivery scans the pending lines, which are at most 10,000.
- **Test.** `StoreStateMachineTest.aPendingLineWhoseItemArrivedAfterItsParseIsBooked`.
