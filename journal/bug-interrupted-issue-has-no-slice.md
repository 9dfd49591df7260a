# A gift card whose issue a cut interrupted had no slice

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** The shard accepted an issue, and its answer was lost. The retry after the heal got 201, but the store refused the card in the next cut.
- **Cause.** The fence cancelled the card's grant, and `ReportMerger.repeatCancelledWork` refilled only items and accounts.
- **Fix.** From format version 3, it refills gift cards too.
- **Cost.** A store whose borrow of a card was cancelled also gets the card's unallocated balance.
- **Test.** `BorrowingTest.theIssuingStoreGetsAGiftCardWhoseGrantTheFenceCancelled`.
