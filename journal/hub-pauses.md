# Why hub processes stalled

Under 1,800 emulated stores, whole hub processes stopped for over a second, and stores lost their leases at the calm peak. Each figure
here is from one run on 8-core VMs with four hub nodes each, with GC and safepoint logs. The VMs' speeds differed.

## The cause

The first guess was huge-page compaction. The kernel's `compact_stall` stayed at 0.

On these VMs the first touch of memory costs 3 to 5 s a gigabyte. During a snapshot, the ledger copies each page that it writes, which
within seconds is most of the table. G1 had grown its eden to 1.5 GB, and evacuated 200 MB of such pages into untouched memory: a pause of
996 ms, with 2.07 s of system time and 0.02 s of user time. The drivers had the same problem: under ZGC, page faults took three cores.

## Options

| Hub's JVM options | Longest pause, by VM | Verdict |
|---|---|---|
| G1 with an adaptive young generation | 725 and 996 ms | |
| `-Xms3g -Xmx6g -XX:+AlwaysPreTouch` | 628 to 3,861 ms | A wrong guess: G1 touches each expansion inside the pause. |
| `-Xmn256m`, one survivor copy, no shrinking | 282 and 409 ms | |
| Generational Shenandoah | 19 and 30 ms | Not chosen. Its control threads took 0.035 cores a node, its heap faulted in small pages, and some JDK builds lack it. |
| **`-Xmn128m`, one survivor copy, no shrinking** | 304 ms on six VMs; 461 ms with 6,000 stores | Chosen. |

The chosen flags were not measured one by one. They cost memory: a node starts with 192 MiB and returns none. `ESCROW_HUB_JAVA_OPTIONS`
selects any other row. A pause above about 300 ms can still cause an election. Reusing the pages that a snapshot replaced would remove
the copying itself, and was not built.

## Old garbage

With the default maximum, a node with 0.7 GB of live data used 4.3 GB of heap, because G1 starts marking only when the old generation nears its capacity.
`HeapGrowthLimiter` requests a concurrent cycle whenever the heap has grown by half. A fixed low threshold was rejected without a run: a shard whose live data
exceeds it would mark without pause.

In one run of `bench hub --stores 900 --shards 1 --load-divisor 8` with `-Xmx8g`, the node with the limiter used at most 1,728 MiB, and its peers 1,785 and 2,986.
It ran 8 cycles of about 0.2 s, against 6 and 3. So the gain depends on how far G1 has happened to expand the heap, and is not known at full size.
