# K12: memory without a bound

**Found by** a model that read the limits in [store-quotas.md](store-quotas.md) and [store-pauses.md](store-pauses.md).

## Unacknowledged directives

**How it showed.** In a unit test, a store with a limit of 1 MiB sent 100 reports of 1,000 borrows each, and acknowledged no denial. The shard accepted all.

**Cause.** Directives did not count against the shard's limit. Against the store's they counted 256 bytes each, whatever their size, and only for a report
that added something else. A store that acknowledges one directive every few seconds also never times out.

**Fix.** From format version 3, a shard sums the sizes of pending directives. A store has too many above its own limit, or above its equal share once the
shard is three quarters full. From then on, the shard adds up what its reports may cause, less what they free, and refuses them once that exceeds the share or the limit too. The session expires, and its next fence
cancels the directives, except decisions and record corrections.

**Tests.** `StoreQuotaTest.directivesOfAllStoresAreBoundedAndAFenceFreesThem` and `directivesOfOneStoreAreBoundedAndOtherStoresStillBorrow`.

**A regression.** The first version refused at once. A tester, a model, set a limit of 1 MiB and imported 150,000 stock rows: the store took a new epoch every second,
and no gauge showed why. Hence the sum, and `memory_usage_bytes` and both gauges now include the directives (`aStoreThatWorksOffExcessDirectivesKeepsItsEpoch`).

**Cost.** Each replica computes the encoded size of each directive. At a nearly full shard, a slow store can be partitioned until the limit is raised.

## Till names

**Cause.** A store keeps every till's highest expired sequence, or an expired request could be applied again. Only the names of one retention period were
limited, so tills that invent names could add 200,000 a week until all three nodes ran out of heap.

**Fix.** A name cannot be forgotten safely, so from format version 3 a store refuses new names once it has 1,000,000 in all: about 90 MB. Known names keep working.

**Test.** `TillLimitTest.expiredTillsAreBoundedFromVersion3`.

**Cost.** 100 tills with daily names reach the limit after 27 years. They must then reuse names, and continue their sequences.
