# A forked history

## Problem

Sales commit on A and B while C is down. A stops, B's machine returns to a snapshot, and B and C go on selling. No running
node can know of the rollback. When A returned with 20 acknowledged sales, a node crash-looped in `AppendSender` and the store
stayed down. With other orders of terms, Raft would truncate A's entries, or a snapshot would replace them. If both branches used
the same term, Raft would take different entries for equal.

## Recognizing a fork

| Option | Result |
|---|---|
| Compare terms at the commit index | Misses branches that share a term: 6 of the 72 constructed forks |
| A chained checksum in each entry | Not built. Exact, but useless once the leader has compacted the index, which is the usual case after a long outage |
| Preserve before every snapshot install | Not built. Every lagging node would need an operator, and a shard would fetch all its files again |
| An id for each range of entries, kept in snapshots | Chosen. An append carries one range as a rule, and no entry is hashed |

A leader begins a range with its term, and again after it loses a follower's connection. The second rule is for a leader that
resumes from a snapshot of its memory. It misses the at most four entries that such a leader creates before it notices.

The commit index was only written with the next record, so A took its last acknowledged sale for an abandoned entry: 8 of the 72
forks failed. A node now writes the index after 200 ms without a record. That costs an fsync for each isolated commit, after
the answer. Recovering every truncated entry was rejected: in an ordinary failover those were never acknowledged, and the
till's retry may have been refused. The 200 ms [lost sales](truncated-entries.md).

## Which branch continues

| Option | Result |
|---|---|
| Raft's election decides | A wins with a higher term, and the two nodes that are selling roll back: 19 of the 72 forks failed |
| Refuse a candidate that lacks a committed entry | By reasoning: A and C refuse each other, and A's memory of B closes B's gate, so nobody leads |
| The branch with a quorum | By reasoning: a delayed message lets both sides yield, which empties all three nodes |
| The branch whose last range began later | Chosen. It is a total order, so any two nodes agree |

With a wrong clock the majority may yield to the single node. Both branches are still kept.

The node that yields has forgotten no vote, so it need not wait for both peers. It votes, but does not campaign until it has caught
up. Two empty nodes use the same state to refill from a promoted disk.

## What random schedules found

`ForkTest` with clocks up to 60 s wrong, 5% message faults and six power losses lost no command, but 15 of 500 seeds never converged.

- A follower ignored the losing leader's entries, but accepted its heartbeats, and so never campaigned.
- A new leader waited to reach the commit index that the other branch's leader had reported.
- In 1 of 2,000 further seeds, the winner's gate closed after both peers had yielded.

## Damaged logs

A damaged log cannot be compared with the group's, so it is kept in `raft-log-corrupt/`, where it used to be deleted. A
store's is now [preserved with its events](requests-in-doubt.md), which can be compared.
