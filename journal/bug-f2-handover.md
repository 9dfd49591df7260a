# F2: A handover discarded the results of charges

Found by an independent tester, a model.

## Symptom

SIGTERM left 64 of 500 answered charges `in_doubt` (`graceful_stop_leaves_charges_in_doubt`), and a demotion 44 of 1,000
(`demotion_leaves_charges_in_doubt`).

## Cause

A result could be committed only by the node that sent the request, and only while it led. The successor marked every open
attempt `in_doubt` at once.

## Fix

`ResultRecorder` commits a result at whichever node leads, and retries until one answers. The successor waits 8 s, and a later 2xx
still replaces `in_doubt`. A stopping node begins no attempt and waits for the open ones; a follower does too, so that a shard
that stops as a whole keeps its quorum. Draining before the handover was rejected: it keeps a slow leader for up to 10 s, and
does nothing for an election.

The first version stopped waiting once the ledger's action had changed, and so lost answers that took over 8 s.

## Cost

With pending actions for a receiver without deduplication, a hub node takes 0.5 to 14 s to stop. The commands now wait 15 s, not
10 s, before SIGKILL.

## Tests

`OutboxTest.gracefulStopLeavesNoChargeInDoubt` and `deposedLeaderReportsItsSuccessesAfterAPartition`.
