# A gift card paid twice after a restore or a rollback of the hubs

- **Found by** independent testers, models, on real processes. The first case was a known issue.
- **Symptom.** A card paid at store 1 while the repository was down, that store was cut off, and the restored hubs granted the card to store 2. Hubs that were reverted
  during an outage did the same, although store 1 had revealed the rollback.
- **Cause.** A grant does not wait for the backup, and the shard granted cards while it knew that it might lack grants.
- **Fix.** `Restores.mayLackCardGrant`: no card from before the restore is granted while a store is missing, and none at all after a revealed rollback.
- **Rejected.** Card grants that wait for the backup: each first payment at a store would take an upload, and none would work in an outage. Waiting only for the stores that were
  connected at the end of the log: a store can reconnect, and spend a card, in the lost part. The first fix skipped stores that had never connected, and a second tester spent a card twice at one.
- **Cost.** It is large. After a restore, one store that stays cut off stops the older gift cards of the whole chain, until it reconnects, or is rebuilt or retired.
- **Later.** [bug-absent-store-holds-back-restore.md](bug-absent-store-holds-back-restore.md) narrows that wait, and closes the forced retirement and the lost block.
- **Tests.** `RestoredGiftCardTest`, which replaces `known_issues/restore_spends_card_twice.py`. `HubRestoreTest.grantOfTheLostTailThatIsGrantedAgainIsCompensated` and
  `LossyRestoreDecisionTest.compensationNamesACardThatWasSpentUnderBothLedgers` required the second payment. They now assert its refusal, and reach the compensation by a forced retirement.
