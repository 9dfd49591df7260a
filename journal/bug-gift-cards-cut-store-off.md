# Gift cards could cut a store off for good

- **Found by** a model, in a review of the documented limits.
- **Symptom.** Accounts and cards count against a shard's memory limits for ever. At a limit, the shard refused the store's whole report, so the store stayed partitioned until an operator raised it.
- **Fix.** Close to either limit, a reply has `is_memory_low`, and the store answers new signups and issues with 429. Sales go on being merged, and the request succeeds once the limit is raised.
- **Rejected, by argument.** Letting the shard refuse the intent: older stores know no such decision, and a refusal is final.
- **Test.** `StoreMemoryLimitTest.giftCardsAreRefusedBeforeTheyCutTheStoreOff`.
- **Cost.** Signups stop an eighth earlier. Points on unknown accounts, and charges that no supplier takes, can still reach the limit, as can a store of an earlier release.
