# Ordering the hub's writes

## Problem

A `PUT` whose answer was 503 could still be queued on a link to the shard's leader, and apply after the client's next
`PUT`. A late `{"blocked": false}` undid a product recall. `LateWriteTest` reproduces it by delaying one link for 15 s.

## Options

Only the last was built; the others fail by argument.

| Option | Why not |
|---|---|
| `If-Match` alone | A client that sends none stays unsafe. It is offered in addition. |
| Read the version, submit a conditional command, and retry on a conflict | The retry of the old request is exactly the late write, if the client's timeout is shorter than the hub's. |
| The same without a retry | Concurrent `PUT`s of different fields would fail. |
| Skip the fields written since the version was read | A late unblock that lands between the block's read and its command makes the block lose. |
| A deadline in the command | It would make a result depend on clocks. |
| **Commit a fencing token first; a field keeps the write with the highest token** | No retry and no conflict. It costs a second commit. |

A token orders requests by when the hub took them up. A paused node takes up a request after its client has gone, so the
node also checks, once it has the token, that the connection is still open. On real processes, an unblock sent to a node
under SIGSTOP did not undo a later block in 3 of 3 tries. What remains is a request that arrives late on a connection
that looks open, which only `If-Match` can refuse.

| Other write | Why it needs no token |
|---|---|
| Retry or resolve of an action | It is a compare-and-set on the revision, and gets the same check of the connection. |
| Adjustments, imports of products and accounts | They add once, and overwrite nothing. |
| Opening and retiring a store | Neither can be undone. |

## Imports of demand

They were first left unordered, because the ledger learns demand again. They now take a token too.

| The shard keeps | Verdict |
|---|---|
| A token for each store and item | 8 more bytes in every 16-byte cell. |
| One token for each item, or for the shard | The parallel batches of one file would refuse each other. |
| **The tokens of the latest 100,000 rows** | Chosen. A command that is older than a forgotten row gets 503. |

## The scope of an `Idempotency-Key`

It was the shard, so reuse for another item gave 422 or 201 depending on a hash. A chain-wide scope would need a claim at
the key's shard before the command at the item's, so that an adjustment would depend on two shards. It is now the item.
