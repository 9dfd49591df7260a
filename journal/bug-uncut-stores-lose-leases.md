# Stores that were never cut off lost their leases

- **Found by** a model, in the full chain's run on version 4: 585 leases late in the storm's merge, and 119 when a hub lost power.
- **Causes.** Each is reproduced in the simulation. That run's logs did not name a cause, so their shares of the 585 are unknown.
  1. A store ends a lease after 1 s if a prefetch or a borrow times out and "no shard has answered through any hub". But it asked another hub only
     after 1.5 to 2 s, and hedges no prefetch. So a gateway that was silent for 1 s ended a lease with every prefetch, even an answered one, and the next
     sales suspended more sessions. Emulated stores lack this rule, which explains why they lost nothing.
  2. A follower waits three times its longest recent delay for a silent leader, up to 5 s. After a pause of 800 ms, an election came too late for a lease.
  3. A renewal waited for the ledger's loop at the leader and at a follower, several times each. With the third node down or catching up, one follower's stall was enough.
  4. A gateway learned the shards' leaders on its ledger's loop, and forgot them after 2 s. A restarted node that applied a long log therefore dropped
     every report, and its stores then met the first cause.
- **Fix.** [Direct renewals](direct-renewals.md), a leader timeout of at most 1.4 s unless elections repeat, and announcements on the gateway's own loop. Store and shard log each loss.
- **Cost.** Four channels between nodes. A store whose shard is reachable but answers no report is partitioned after up to 5 s instead of 3.
  A shard's leader that is silent for 1.4 s is replaced even on a machine that is known to be slow.
- **Test.** `LeaseRenewalTest` and `HubLinkTest.aReportThatWaitsForABackgroundThreadCostsNoLease`.
