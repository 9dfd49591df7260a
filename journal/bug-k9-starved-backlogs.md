# K9: repeated fences starved backlogs and imports

**Found by** a model's run of `bench hub --stores 1800 --shards 2`: one shard lost leases, and merged its storm only after 2 to 5 minutes.

**Cause.** Bulk work had strict priorities. A store that loses its lease sends a fence, and an overloaded shard always had fences waiting. Three
kinds of work then never entered the log:

| Work | Waited while |
|---|---|
| The parts of a backlog | Ten merges or fences waited |
| The merge of a backlog | Any short report or fence waited |
| Imports, rebuilds and an audit's checkpoints | Any merge or fence waited |

**Fix.** Each class has a minimum share, counted in commands: a backlog, and a part of one, after every four merges that overtake it, and an import after
every 32. A timeout was rejected: in a storm every part waits for seconds, so it would end the throttling that keeps stores from waiting in recovery.

**Tests.** `AdmissionTest.backlogIsStagedWhileOtherStoresRepeatFences`, `backlogIsMergedWhileOtherStoresRepeatFences` and
`importFinishesWhileStoresRepeatFences`. All three failed before.

**Cost.** In a storm, a short report can wait for one backlog for every four reports ahead of it. Receipts renew its lease meanwhile.
