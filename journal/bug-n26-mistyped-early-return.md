# N26: a mistyped return blocked the refund of a later sale

- **Found by** an independent tester, a model, in a review of [C1's fix](bug-c1-unchecked-refund.md), which caused it. No release has it.
- **Symptom.** A return of item B named a sequence that its till had not reached. The sale of item A that later took that
  sequence could be neither voided nor refunded: each attempt got 409 `exceeds_original`. After any early return, a void of the
  unsent sale also got 409, and the sale was then accepted.
- **Cause.** An early return's totals were never checked against the sale, yet every later return had to keep all totals within
  the sale. A void was refused whenever a return was indexed.
- **Fix.** Early totals keep reversed points by account. Once the sale is held, they are clamped to its items and to its
  account's earned points. They prevent a void only if something remains, so never that of an unsent or refused sale.
  A refund still needs its sale, so none is paid twice.
- **Cost.** A mistyped return of an item that the later sale also has cannot be told from a true early return. It still counts
  against that line and prevents the void. A return without that line refunds the payment.
- **Tests.** The four tests of `ReversalTest` with `EarlyReturn` in their names.
- **From the same review.** The history checker accepted `original_not_found` for any refund. It now reports one whose store had
  already acknowledged the original (`PlantedBugTest.originalNotFoundIsAViolationOnlyAtTheStoreThatHoldsTheSale`).
  `ExcessReturnFinderTest.refundsAboveThePaymentAreListedWithTheirExcess` covers a discrepancy's `restored_points` and
  `gift_card_amount` again, which records from before format version 3 produce.
