# Truncated entries

## Problem

A sale commits on A and B while C lags. A crashes before it has recorded the commit index, which took 200 ms, and B is rolled
back. When A returned, Raft truncated the sale, and the audit passed. That failed 3 of 2,300 disaster seeds, and the model then
exempted the last 300 ms. The exemption is gone.

## What a node can know

If A fails at the moment of the answer, all three disks equal those of an ordinary fault. For a leader A, that is a cut before B
received the entry. For a follower A, it is a power loss of the leader B before its own fsync. No record that is written off the
sale's path can distinguish them, so the handling of that case must be right for both.

| Option | Verdict |
|---|---|
| Preserve the directory at every truncation | Every cut of a busy leader would fail the audit, and the salvage would count a sale whose retry was refused. |
| Answer only after both nodes have recorded the commit, or all three have the entry | Exact, but each sale waits for the slower follower, or for a second round. Not built. |
| Compare the record numbers that a peer witnessed with those at a restart | No evidence if the rollback is to the record before the sale. Not built. |
| Record the commit after the answer, when the third node lacks the entry | **Chosen.** The window shrinks to a message and an fsync, plus 10 ms while the third node still counts as responsive. |
| Retry the truncated requests under their identities | **Chosen** for the rest of the window. It is what the till guide tells a till to do, so it contradicts no answer. |
| Apply them as overdrafts | Never loses one, but an ordinary election could then oversell. |

A healthy store pays nothing. With a node down, an isolated commit costs one more message and one more fsync on each node, and
a sale that arrives during that fsync waits for it. That wait was not measured.

## Wrong guesses

- **That a truncated request can always be sent again.** It holds item keys, which a restore of the hubs may reassign, so each
  attempt now names its generation. A count that arrives days late would replace a newer stock record.
- **That the simulated client returns at the moment of the answer.** The first test of the retry found a preserved directory
  instead, because the leader had already recorded the commit.

## Seeds

Without the exemption, 140 fault seeds passed, and 298 of 300 disaster seeds. In one, two hubs had different histories after three
restores from different backups, which resembles an [open defect](disaster-simulation.md) and was not traced further.
In the other, a power loss undid the unsynced deletion of a salvaged directory's Raft log. After a restore of the hubs that
unlisted file held the only copy of two sales. The deletion is now synced.

## What remained

A retry that the store refused, or that was not repeatable, first stayed in a file that nothing read. It is now a
[request in doubt](requests-in-doubt.md).
