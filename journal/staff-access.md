# Staff access: named tokens and the log of administrative actions

## Problem

An evaluation of 0.3.0 got 201 for `earn_points: 1000000000000` with a till's token, and found an item block and two changes of the
settings in no log. Version 4 then added point adjustments and gift-card loads to the same token.

## Tokens

| Option | Result |
|---|---|
| Named tokens in `credentials.json` | Rejected: a node of 0.3.0 refuses an unknown field, and each change would give the nodes new keys. |
| Tokens in the ledger, sent over the store's link | Rejected: a revocation would reach connected stores without a copy of files, but a restore could revive a token, a hub could mint store tokens, and a cut-off store could get no change at all. |
| Tokens that expire | Not built. It would bound a revocation in a cut, but a store does not trust its clock. |
| **A `tokens.json` for each node, with hashes** | Chosen. The operator's directory has no other list, so no file has a named token. A lookup is one hash, at any token count. |

`Routes.add` already required an `Access`, so that enum became the scopes. A store's writes get theirs from an exhaustive `switch`.

The limit on points belongs to the token, and is checked by the node that receives the request. A setting in the state machine would
need a gate and a directive. It answers 400, which released tills treat as final; after 403 they would keep the sale queued. The first
plan bounded only `earn_points`; `restore_points`, goodwill and the relay credit points too. A sale above the limit that was accepted before the
upgrade, and is retried after it, gets 400 instead of its receipt. Gift-card issues and refunds are unbounded, as released.

At first `tokens.json` was loaded with the node's keys, and any invalid file kept all previous credentials. A truncated copy, or a valid one
beside a damaged `credentials.json`, thus left a revoked token valid. Now each loads by itself, and an invalid token file counts as empty.

## The log

| Option | Result |
|---|---|
| A file on the receiving node | Rejected: it is lost with one disk. |
| Commands in the shard's Raft log | Rejected, although the backup would then have them. `DELETE /v1/backup` and a restore's commands must be recorded while a shard commits or releases nothing, and each import batch would wait for another commit. |
| A position for each entry, and the union of all copies | Rejected on paper: after a lost disk a copy can have holes, which a cursor skips. |
| A cursor with an offset for each process | Rejected on paper: it grows with every restart. |
| **Segments that one process appends to, copied as prefixes within the group** | Chosen. The cursor has one position for each node: 206 characters for six. |

A write waits for the local fsync only, and its copy travels while it runs. Only a 2xx waits for the copy, so a node without peers still
gives its usual errors. The first version lost the hubs' log with all hubs, although the restore kept every write.

| How the repository gets the log | Result |
|---|---|
| The leader uploads it periodically | Rejected: it loses the last acknowledged entries, unlike every other answer of the hubs. |
| The origin sends each entry to its leader, which uploads it | Rejected: one more round trip between hubs, and a write to a healthy shard would wait for the election of another. |
| **The origin uploads ranges of its own segments before its 2xx** | Chosen. Copies of a segment are prefixes of the same bytes, so the objects need no fence. At 64 objects, a segment is uploaded again as one. |

A write that is not an import therefore waits for one more upload. A node learns of `backup enable` when it applies that command, so until then it
acknowledges without an upload, and uploads afterwards.

The first version failed one write after a read had truncated the writer's damaged segment. The writer now starts a new segment then.

## Timing

One store and two shards with 25 ms between hubs; 200 tokens at the hubs and 20 at the store; a Python client. Both chains ran at
the same time, once, on 32 cores with a load average of about 80, so a difference of 50 ms is noise. The baseline is the same build without the log.

| Median / p99, ms | Without the log | With it |
|---|---|---|
| Import of 2,000 products, 20 batches in turn | 156 / 187 | 141 / 196 |
| `PUT` of an item, 100/s, 1,200 requests | 634 / 850 | 642 / 923 |
| Goodwill at a store, 100/s, 700 requests | 173 / 295 | 124 / 604 |

Every request succeeded, and the logs had two entries for each, of 245 to 310 bytes. A page of up to 1,000 entries took 90 to 390 ms. A revocation
took effect at all three nodes 0.4 and 0.9 s after the command. Sales and borrows were not timed: a sale gains one comparison, and no I/O.
