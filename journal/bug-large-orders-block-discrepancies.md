# Pickups of large orders made the discrepancies unreadable

- **Found by** an independent tester, a model: `large_orders_block_discrepancies.py`.
- **Symptom.** After about 13,000 pickups of 300 lines, `/v1/discrepancies` always got 503.
- **Cause.** An index page of 32,768 positions holds 8 MiB. Further reversals went to the overflow, although they were valid, and every read checks the whole overflow again.
- **Fix.** A full page continues in pages of 1,024 positions, and those in pages of 32, which hold all that their sales can have. So only excess returns overflow. A checkpoint of an earlier
  release with an overflow is discarded, which starts one new scan.
- **Rejected, by argument.** Omitting the lines of a void: large returns fill a page just as well.
- **Test.** `ExcessReturnFinderTest.validReturnsBeyondTheSizeOfAPageDoNotOverflowAndStillCount`. It replaces `aFullIndexFileContinuesInOtherFiles`, which asserted that valid returns
  overflow. The new test has the same input at twice the size, keeps the other assertions, and adds a restart and a prune.
- **Cost.** A check reads up to three files for a sale.
