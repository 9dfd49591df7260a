# Testing the runbooks

The runbooks had been tested through their local-cluster equivalents, written in Java. That shows that the system can do
a procedure, and not that the page's commands do it.

| Option | Result |
|---|---|
| Java equivalents on a local cluster | Passed, with every fault below present |
| The page's blocks in Bash | About 80 JVM starts at 2 to 3 s of CPU each, by estimate: a third of the test command's time on two cores |
| **The page's lines, with `escrow` run in the test's JVM**, and a loopback address and a directory for each host | Chosen. It skips the lines that need root, and replaces `systemctl`. |
| systemd in a container | Needs root and a Debian root file system. Run outside the test suite. |

## What running them found

| Fault | Fix |
|---|---|
| `systemctl stop escrow.target` returned while all six nodes of the host still ran, because a target stops before the units that it wants. The backup then copied live directories. | The service is ordered after the target, and none runs when the command returns. |
| A second `cp -a data /backup/` merged into the first backup, and kept log segments that the node had deleted. Found by reading. | A tar file, renamed when it is complete |
| The readiness check asked one port, although a hub host runs a node for each shard. Found by reading. | `host wait` |
| After `store retire --force` of a lost store, `prune` failed, and would have for good. A store reports positions before it uploads them, and the audit waits for the archive to reach the ledger. | `--lost` |
| With `bin/` on the `PATH`, as the scenarios ask, `bin/mvn` called itself until the environment overflowed. | It skips its own copies. |

For the retired store, the audit could instead have stopped at the archive's position and booked the difference. But a
store that is retired by force still merges if it reconnects, and its history would then count twice. Ending the history
in every `--force` would lose those sales. So it is a separate option, which reuses the rebuild. A rebuild leaves its
overrun claims to the new store's first report; a retired store sends none, so they are opened at once.

## Run outside the test suite

- The units: systemd 252 in `systemd-nspawn`, on one Debian 12 host with six nodes and HTTPS. Deployment steps 3 to 8, a
  restart after `kill -9`, the upgrade (to the same build) and the backup.
- The `Dockerfile`: buildah 1.28 with chroot isolation, on Debian 12 base images with Temurin 25 under the file's two
  image names. It built, and ran `demo`, `host format` and one `node`, which exited with 0 on SIGTERM. Docker itself and
  the published base images have not been used.
- `prune`, with the nodes' clocks 9 and then 20 days ahead through libfaketime. The audit passed from the checkpoint, also
  at a hub that was refilled from empty disks, and the block files shrank to their headers.
