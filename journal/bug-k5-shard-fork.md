# K5: a shard's fork loses hub-side changes

**Found by** a model that read the documented limits of [forks](forked-history.md). **Open; the audit now names the loss.**

**How it showed.** Two hubs lost power while the third was down, and one was rolled back. An acknowledged adjustment was gone, and
the audit passed.

**Cause.** Stores report their operations again, but nothing read a shard's preserved branch.

**Partial fix.** In each audit, a node compares the range ids of its preserved forks with those of its log. `LostChanges` lists the
hub-side requests after the last common entry, and fails the audit, and so `prune`, until `preserved/` is deleted.

**Rejected by reasoning.** The log holds requests, not results, so submitting them again would also apply refused ones, and those
that an operator has repeated under another key. Entries whose commit no disk recorded look like those of any failover, so
reporting them would fail the audit after ordinary crashes. They are still overwritten, and not named.

**Tests.** `ShardForkTest.theAuditNamesOnlyTheLostAdjustmentUntilItsBranchIsDeleted`. The two tests of that class in which the
adjustment must survive are expected to fail.
