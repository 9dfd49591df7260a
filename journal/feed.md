# The feed

## Problem

Other systems need every change of the ledger once, but 1,800 stores and the shards have no common order, and a store
that was cut off delivers hours of old operations.

## The cursor

| Option | Verdict |
|---|---|
| A time | It skips a cut-off store's operations. |
| Each hub's order of arrival | Small, but not valid at another hub. |
| A log of position vectors in the ledger, with the cursor an index into it | Small. But it adds a Raft command every second and records for ever, and a restore of the hubs loses it. |
| Named consumers, with their positions in the ledger | A consumer could not save the cursor in its own transaction. |
| **The vector itself** | Chosen. By arithmetic it is 10 KB for 1,800 stores, beside 800 KB for a page of 1,000 sales. No hub holds state. |

The limit of the request line rose from 4 to 16 KiB for it. A truncated vector would parse, and repeat entries, so it has a checksum.

## Reading speed

Two stores and two shards on loopback, with about 120,000 sales of one store from `escrow bench store`, and one client that reads
every page. Ten cores were shared with other work, at a load average of 24 before and 16 after, so compare the two page sizes
within a row. A page ends at 25,000 lines, about 2,500 sales.

| Operations a second | History, `limit=1000` | History, `limit=10000` | Feed, `limit=1000` | Feed, `limit=10000` |
|---|---|---|---|---|
| Each page decodes its block from the start | 39,000 | 64,000 | 34,000 | 64,000 |
| A page leaves its decoder for the next | 80,000 | 96,000 | 65,000 | 82,000 |

The peak of 60,000 sales a second therefore needs parallel consumers to leave any slack, which `sources` allows.

A wrong guess: the profile of `export` showed 30% of its samples in regular expressions, but skipping those that
cannot match saved only about 4% of its 8 s of CPU for a million accounts, and no wall time. It fetches, parses and writes one
page after another; overlapping those was not tried.
