# A slow link, and a leader without one

## The catalog that never arrived

An import of 400,000 products over 3 Mbit/s partitioned the store after 11 s, and it was still partitioned after 5 minutes.
The window of 512 KiB delayed each renewal by 1.4 s. After 1 s the store probed another hub; the shard took the probe for a
change of route, and sent the window again over the same link.

| Option | Verdict |
|---|---|
| Only stop probes from changing the route | Kept, but not enough: by arithmetic the window still outlasts the lease below 1.7 Mbit/s. |
| A window that follows the delay | Its floor is one page of 35 KB for each shard, so eight shards need 1 Mbit/s. |
| Timeouts that assume the slowest link | A real loss would wait half a minute on every link. |
| Directives at bulk priority, with markers | Chosen. |

The rejected options were not built. A marker does for directives what a probe does for reports: it follows them through
the same queue, so its return without their acknowledgement shows a loss.

Three more causes of the same kind were found by reading:

- A gateway counted as silent whenever a report was 1 s old, so a link with a longer round trip changed hubs at every probe.
  It is now silent only if no answer has come for 1 s.
- The bulk window's floor of 128 KiB is 4 s at 256 kbit/s. It now shrinks to two chunks on such a link.
- The allowance table repeats a request after 2 s, so a slow link queues copies of its pages. Directives now overtake
  them. The copies were removed [later](fan-out.md).

On real processes, one run each, the store stayed connected in every 200 ms sample and received the whole catalog: 400,000
products over 3 Mbit/s with 2 shards, and 120,000 over 256 kbit/s with 8.

## The leader without an uplink

| Option | Verdict |
|---|---|
| Hand over whenever the hubs are silent | An election every few seconds, for the whole of every ordinary cut. |
| Relay through a follower | Reports, history, balances and the directory would each need a second path, and hubs identify a sender by its connection. |
| Followers check the hubs all the time | Three times the connections and idle traffic, for a rare fault. |
| Followers check when the leader asks | Chosen. |

One successful check is not evidence: at the end of a cut a follower often connects first. Nor is a failure of the leader
after it, because the link may have flapped. Hence the sequence of follower, leader, follower. A hub answers only after a read barrier,
since a hub without its peers is no uplink. `UplinkTest` makes 96 cuts of 0.3 to 12 s, with no handover.
