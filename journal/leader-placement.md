# Leaders on dense hosts

**Problem.** In a rehearsal with 34 stores on three hosts, those hosts led 30, 0 and 4 stores; three others led 15, 19 and 0. A leader costs 1.8 followers,
and does most of a heal's work, so one host had 5.6 to 6 busy cores of 8 beside idle neighbours. One machine never showed this, because its nodes start together.

**Causes.** A host that starts some seconds late wins no election. Also, one slow episode of a host moved 20 of its 26 leaders, and nothing returned them.

| Option | Result |
|---|---|
| Shorter election timeouts at a preferred node | Not built. A host that starts late still leads nothing. |
| Return to the preferred node whenever it is healthy | Not built. It would undo the [demotion of a slow leader](slow-nodes.md), and could hand over during a heal. |
| Prefer the replica `store % 3` | Not built. With a multiple of nine hosts, all stores of three hosts get the same one. |
| **The launcher assigns the replicas in turn, and each node hands over once in its first two minutes** | See [the full chain](full-chain.md#version-050). |

A tester (a model) found that the first version also handed over to a node without an uplink, which partitioned a connected store for 2.3 s. A leader that
hears the hubs now first asks whether its successor does.

It applies only to [dense hosts](dense-hosts.md), since a store with its own machines has nothing to balance. Demotions after those two minutes still
unbalance the hosts. `InitialHandoverTest` and `DenseHostOptionsTest` cover it.
