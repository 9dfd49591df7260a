# The local cluster and its link proxy

Every fault test and benchmark runs on the local cluster, so a wrong answer from it (a node reported as stopped, a cut
that leaks) would invalidate them.

## Finding a node's process

| Option | Failure |
|---|---|
| A pid file | A reused pid kills a stranger. A zombie looks alive. A launcher killed between the fork and the write leaves an orphan. A copied directory controls the original's processes. |
| A pid file with the start time and boot id | Fixes only the first. |
| A supervisor process | One more process that can be killed, and it must restart nothing, or it hides the faults. |
| **The command line**: scan `/proc` for the main class and the absolute path of `node.json` | Linux only; one scan a command. |

The last needs no stored state, so nothing can be stale, and it also finds a node that `escrow node` or systemd started.
Three details were not obvious:

- `ProcessHandle.Info` truncates a command line at 4 KiB, before the two arguments that matter.
- A killed JVM's main thread becomes a zombie while other threads still hold its ports and file locks. So a process has
  exited only when one task is left, and a start waits up to 3 s for its ports.
- A connection to a bound port succeeds before the node has loaded its data. A start now half-closes its probe and waits
  for the server to close too.

## What a cut does

The proxy ends TCP, so it cannot drop packets. Closing the connections would tell the nodes at once, which a dead link
never does, and would leave the lease and heartbeat timeouts untested. Discarding bytes would corrupt a TLS stream that
outlives the cut, which TCP never does. So a cut holds up to 64 KiB of each connection, and the end of its stream, and
delivers them late, at the heal. That is also the hardest case for the protocol.

Two differences from a dead link remain: the dialer's `connect` succeeds, and a one-way cut still acknowledges the open
direction. `FirewallCutTest` covers both with nftables. It passed at its first run, so it found no bug that the proxy hid.

TLS hides who is calling. The proxy has a port for each pair of a dialing site and a target node, so a node needs no
proxy protocol, only other addresses.

## Changing the links

The commands write `proxy.json` under a lock and then connect to a control port, which makes the proxy read the file and
answer. Polling the file would let `cut` return before the cut. A control API would need authentication and its own
persistence. A Unix socket's path is limited to 108 bytes, and the cluster's directory may be longer.
