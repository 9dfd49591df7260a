# One hub without the repository stopped its shard's outputs

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** Only `hub-1-1` could not reach the repository. The healthy leader handed over to it, and it kept leading, so signups, hub writes and charges stopped.
  As a follower, such a node also failed every write that it received, because it could not upload its record of the action.
- **Cause.** The `LeaderBalancer` knew only Raft's health, and only a node itself uploaded its actions.
- **Fix.** `RepositoryProber` writes and deletes an object. A leader whose log has waited for 2 s hands over if a peer's probe succeeds and its own then fails, five times in a row,
  and the preferred node must pass a probe. A node whose upload of actions has failed, or has taken 500 ms, asks its peers to upload their copies.
- **What failed.** At first a probe joined a running one, and each had 5 s. With uploads of 6 s, a peer's joined probe passed and the leader's new one did not, so the leadership
  moved although all nodes were equally slow. The leader now gets three times the peer's duration. With one probe each, a repository that refused 60% of all requests caused 5 to 7 handovers in 90 s. A handover by lag alone was rejected: it would abort each long first upload.
- **Cost.** Two more writes to the repository for each handover, and a probe each second during an outage. Writes at a node whose requests hang take 500 ms longer at first.
- **Tests.** `RepositoryFaultTest`.
