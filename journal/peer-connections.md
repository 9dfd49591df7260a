# Peer connections: healing within a second, and bulk behind reports

All figures are from one shared 32-core VM with a load average of 50 to 70, one run each.

## One thread

A node's logic and its sockets share one Netty loop, so a sale crosses no thread. That has three costs, each with a test
in `NettyEventLoopTest`:

| Problem | Solution |
|---|---|
| The leader queues its appends and then blocks in fsync, so its followers would start only afterwards. | `LocalDisk` flushes the sockets before any sync. Flushing at each send would cost a system call a message. |
| After a pause, a timeout fires while the message that would cancel it waits in a socket. | A timer that is over 10 ms late runs after the next poll. |
| Netty runs tasks for up to a second between polls, so work that resubmits itself starves the network. | The loop has its own task queue, with a budget of 1 ms. |

## A silently dead link

A cut drops packets and closes nothing. TCP then backs its retransmissions off, and stays quiet for about as long after
the heal as the cut had lasted. With links that flap every few seconds, a store would rarely be heard.

| Option | Why not |
|---|---|
| A heartbeat on every connection | Thousands of idle processes would wake for it. |
| `TCP_USER_TIMEOUT` | It cannot see a cut behind a proxy, whose kernel acknowledges the bytes. |
| Close after a timeout, then dial | It also closes the connection to a peer that is only slow, and Raft takes a close as a hint to campaign. On a slow link a long message would restart forever. |
| One dial at a time | An attempt that began during the cut hangs. A timeout short enough to replace it is too short for a 600 ms link. |

Chosen: only a send that nothing follows starts a timer. A ping goes out after 300 ms, and after 600 ms more the node
dials a replacement while it keeps the old connection. Attempts start about every 500 ms, with jitter, and overlap; the
first to finish wins. The receiver acknowledges every 16 KiB, so a slow link shows progress.

Twenty cuts of 1 to 7 s by nftables, a message every 100 ms, and a plain TCP connection beside it in the same run:

| Time from the heal to a fresh message | Median | Worst |
|---|---|---|
| Plain TCP | 1,015 ms | 3,438 ms |
| This design | 127 ms | 984 ms |

**A wrong guess.** Two nodes that dial each other at once were expected to be rare, so each simply used its newest
connection. `strace` on an idle follower showed it receiving on one socket, sending on another, and pinging three times
a second: the nodes of a store start together, and a cold handshake is slow. Both sides now pick the same connection.

## Bulk behind reports

Sending 16 KiB chunks in priority order is not enough: chunks that were already written wait in the buffers of the
path, and a report waits behind them. A fixed window cannot suit both 3 Mbit/s at 600 ms (225 KB in flight) and
1 Gbit/s at 25 ms (3 MB). `BulkWindow` sizes the window from the delivery rate, for a queue of half a round trip or
25 ms. Its floor of 128 KiB keeps a hub whose loop is busy from being mistaken for a slow link.

Twenty seconds of bulk through a shaper with an unbounded buffer, and a small echoed message every 100 ms:

| Link | Bulk rate | Small message, median round trip | Worst |
|---|---|---|---|
| 20 Mbit/s, 20 ms | 19.97 Mbit/s | 62 ms | 69 ms |
| 3 Mbit/s, 600 ms | 2.99 Mbit/s | 987 ms | 1,011 ms |
| 3 Mbit/s, 20 ms | 3.0 Mbit/s | 329 ms | 352 ms |
| Loopback, hub to hub | 11.5 Gbit/s | 10 ms | 15 ms |

The third row shows the price of the floor. On the second link a borrow during an upload can miss its 1 s deadline.

## The HTTP server by itself

An authenticated 500-byte POST with a fixed answer, from `wrk` over 256 connections: 43,000 a second on the loop alone,
at 22 µs of CPU each, and 32,000 in a second run. With four I/O threads, 49,000. The machine had no idle core, so these
are lower bounds. The kernel takes 61% of the time, in one read and one write a request. The HTTP codec takes 9%, so
replacing it by a hand-written one was not tried. Netty's leak sampling took 3%, and is off in nodes.
