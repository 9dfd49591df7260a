# A mistyped delivery and a count hide an overrun

- **Found by** an independent tester, a model, as a lead. It was reproduced on the ledger alone.
- **Symptom.** Two cut-off stores with 30 units each sell 36 each. One books a delivery of 1,000 by mistake, and counts 0. Nothing is
  compensated.
- **Cause.** The delivery ends the overrun, and the count's loss stops at a balance of 0.
- **Why it stays open.** A real delivery that covers the overrun and is then lost sends the same requests, and needs no backorder. A loss
  below zero would also compensate connected sales of another store's goods. A write-off, which is how `docs/rules.md` undoes a delivery,
  leaves the overrun, and it is compensated.
- **Test.** `CountCorrectionTest.aCountAfterAMistypedDeliveryKeepsTheOverrun`, which is expected to fail, and
  `aWriteOffOfAMistypedDeliveryKeepsTheOverrun`.
