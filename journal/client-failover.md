# One implementation of retry and failover

## Problem

Four classes each had a loop that sent a request to one node after another: the till client's `StoreNodes`, the commands'
`ApiClient`, and the benchmarks' `HubApi` and `StoreEndpoint`. The demo and the fault tests sold through `ApiClient`, so only
one system test class exercised the client that tills use.

| Caller | Blocks | Clock | Hedges | Its own rule |
|---|---|---|---|---|
| `StoreNodes` | Yes | Real | After 150 ms | Cancels the attempts that are left |
| `ApiClient` | Yes | Real | No | Fails at once if every node refuses the connection |
| `HubApi` | No | Real or virtual | No | |
| `StoreEndpoint` | No | Real or virtual | After 100 ms | Postpones a hedge while the node answers other requests; compares late responses |

## Options

These were compared by reading the callers. Only the last was built.

| Option | Result |
|---|---|
| Every caller uses `TillClient` | Rejected. It blocks a thread for each request, on the real clock and the JDK's HTTP client. The benchmarks need Netty and virtual time, and a hedged import would send its batch twice. |
| Share only the computation of delays | Rejected. The part that is easy to get wrong, which attempt may start the next, would remain in four places. |
| One asynchronous `Failover` that takes a clock, a `RetryPolicy` and the request | Chosen. Each caller keeps its delays and its own rule. A blocking caller runs the timers on its own thread, so the client gains no thread and no dependency. |

## What remains separate

- The history checker's client, which must share no code with the product.
- The simulation's client, which picks random nodes and delays in order to reach more orderings.
- `SalvageClient`, which polls: it also repeats a 409 until a session has expired, on a blocking clock that the simulation supplies.
- System tests that assert on a status, a header or a JSON field post their requests through `ApiClient`.
