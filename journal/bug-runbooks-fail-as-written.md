# Four operator procedures failed as written

**Found by** a tester (a model), who followed the runbooks on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `backup disable` and a restore, each later restore was lossy, although the hubs backed up again | The seal enables the backup, but the operator's `backup.json` stayed disabled | A seal of all shards saves the setting as enabled. A repeated seal stays lossy, because the ledger continues an unfinished lossy restore. | `HubLossTest.onlyTheFirstRestoreAfterADisableIsLossy` |
| `rotate-authority retire` changed every `gift_card_key`, if 0.3.0 had run the first two steps | It removed the first authority before it derived the hub secret from it | The other order | `CredentialRotationTest.theHubSecretOutlivesARotationThatRelease3Began` |
| `store salvage --confirm` and `--reject` refused a sequence of 19 digits | A pattern of 18 digits | Any `long` | `StoreSalvageCommandTest` |
| After a change of the repository, `host restore` on a surviving host read the old one | The runbook kept that host's `node.json` | The runbook and the error ask for the new files on every host | `RunbookTest` restores with them |

The last is an error of the runbook: `backup restore --url` changes the files too, and nothing on the surviving host can know that.

**Cost.** None. After restores of single shards, the setting stays disabled until `backup enable`, because other shards may still be.
