# E7: a power loss during a refill left a store without a quorum

**Found by** an independent tester, a model, on real processes.

**Symptom.** A promoted survivor lost its first entry as leader, which the refilling node had. After both restarted, neither
could be elected.

**Cause.** A refilling node may campaign once it holds an entry of a term after the refill's start. That term was only in
memory, so a restart replaced it with the current one.

**Fix.** `TrustRecord.refill_start_term` stores it.

**Cost.** One optional field in `raft-seal`, which earlier releases ignore.

**Test.** `SurvivingDiskTest.electsALeaderAfterAPowerLossOfTheSourceAndTheRefillingNode`.
