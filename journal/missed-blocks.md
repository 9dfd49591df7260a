# Stores that miss a block

A partitioned session gets no directives, so its empty queue read as `has_applied_directives: true` while the store sold a
recalled item. Nothing reported those sales either. The options were compared by argument.

| Showing the store | Verdict |
|---|---|
| False for every partitioned store | Lists stores that applied the block before their cut. |
| Queue the directive anyway | Raises the session's last directive number, which is how a restored shard detects a store that is ahead of it. |
| A flag in the session, cleared by the fence | Chosen. Version 1 snapshots lack it, so their partitioned sessions count as having missed one. |

| Finding its sales | Verdict |
|---|---|
| Scan the archive for sales after the block's time | Names each sale, but trusts the store's clock, and waits for hours of history. |
| Test every merged key | A branch in the merge's inner loop. |
| Compare the blocked items' `sold` before and after a reconnecting store's merge | Chosen. It is listed with the balances. Reports have no times, so it counts the whole cut, which a recall needs anyway. |
