# F1: A paused leader sent charges twice

Found by an independent tester, a model.

## Symptom

A leader was paused with SIGSTOP while it sent charges to a supplier without deduplication. An operator retried the `in_doubt`
ones that the supplier lacked. When the leader resumed, 19 charges reached the supplier again (`paused_leader_charges_twice`).

## Cause

A committed attempt allowed its request to leave at any later time.

## Fix

An attempt is a lease. The sender checks a deadline of 5 s, on both clocks, immediately before the request's last byte. A new
leader marks nothing `in_doubt` for 8 s, so no operator can retry while the lease runs. A check of leadership would not do:
a resumed node believes that it leads.

A pause between the check and the write remains, and no sender can remove it. `docs/guarantees.md` states it.

## Cost

`in_doubt` appears up to 8 s later after an election. No charge is sent while a commit and a connection together take over 5 s.

## Tests

`OutboxTest.pausedLeaderSendsNothingOnceAnOperatorCanRetry`, `ApacheHttpSenderTest.expiredRequestIsNeverCompleted`.
Expected to fail: `OutboxTest.requestThatIsDelayedAfterItsDeadlineCheckDoesNotRepeatARetriedCharge`.
