# K5: a shard's fork loses hub-side changes

**Found by** a model that read the documented limits of [forks](forked-history.md). **Open; the audit now names the loss.**

**How it showed.** Two hubs lost power while the third was down, and one was rolled back. An acknowledged adjustment was gone, and
the audit passed.

**Cause.** Stores report their operations again, but nothing read a shard's preserved branch.

**Partial fix.** In each audit, a node compares the range ids of its preserved forks with those of its log. `LostChanges` lists the
hub-side requests after the last common entry, and fails the audit, and so `prune`, until `preserved/` is deleted.

**Failed attempt.** A node submitted its preserved branch's adjustments again, under their keys. Both expected failures then passed. But the balance was
9,002 in place of 9,001 if a store had counted the missing unit meanwhile, or an operator had repeated the adjustment under another key. The logs
of those cases equal those of a real find and of a second shipment, for which 9,002 is right, so no replay is right for both.
`aLostAdjustmentThatACountOrAnotherKeyHasReplacedCountsOnce` keeps them. A branch that has compacted its log also lacks the requests.

**The fork cannot be prevented.** The rolled-back node and the lagging one have the disks of a shard that lost power before the adjustment, and
whose third node has not returned. Two of three nodes must then serve.

**The last 200 ms.** An entry whose commit no disk had recorded looked like those of any failover, and was overwritten: an acknowledged import of
accounts was gone, and the audit passed. Reporting such entries would fail the audit after ordinary crashes. From format version 3, a shard instead answers
a hub's command only after a second, empty one has committed, whose record holds the first one's commit index on two disks. That costs each such write
one more round trip between the hubs.

**Tests.** `ShardForkTest.theAuditNamesOnlyTheLostAdjustmentUntilItsBranchIsDeleted` and `theAuditNamesAnImportJustBeforeThePowerLoss`.
The two tests of that class in which the
adjustment must survive are expected to fail.
