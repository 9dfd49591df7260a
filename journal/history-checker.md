# Checking the promises from outside

**Problem.** The other tests share the reading of the design of the models that wrote the code. A model wrote this
checker from the promises and the user documentation only.

**A model with interval bounds, not a linearizability search.** Every write has an identity and is resent until its outcome
is known, so the final ledger is exactly computable. For a read or a spend in mid-run, each change has a time before which it
cannot have happened and one after which it must have. Prefix sums over those times give a sound lower and upper bound.

**P2 without seeing grants.** A client cannot see which slices were reclaimed. It can see that a spend was in `connected`
mode and merged within the reclaim delay, and such spends alone must never exceed the supply. Items with an explicit
`oversell_limit`, and slice reads during a known cut, bound the rest.

**One writer per edited item.** The promise about abandoned `PUT`s starts when the client has closed the connection, and a
shared `HttpClient` does not say when that has happened. Each `PUT` therefore has its own client, which is closed before the
next. That gives a total order, so a read is checked with one lower and one upper index, without a search.

**A backlog needs many keys, not only many sales.** A report is a per-key sum, so 120,000 sales of six items would be a
report of six rows. Each backlog sale also earns points on one of 40,000 accounts.

## Wrong guesses

- Random traffic on scarce items caused no stock overrun in any run, though thousands of sales were refused. Deliveries and
  returns at the cut-off store probably covered its small slice. The compensation counts in the report showed the gap. Items
  that are only sold, and restocked evenly when sold out, gave 5 overruns in the first cut.
- Cutting again after `cluster heal` returns is too late to rely on for a mid-merge cut, because a command took 2 to 4 s to
  start on the shared machine. The cut now starts while the heal runs, with a random delay.
- The model defined an excess return by lines alone. Seed 452 failed on a correct listing: a sale of 2 units earned 8
  points, and two stores each took back 1 unit and reversed all 8. It needs a conflicting body to win the sale's identity,
  which had not mattered in any earlier run. The model now counts points, in both directions of the rule and for a store's own
  check, and the same history was checked again.

## Found

`GET /v1/discrepancies` answered 200 from an index that lagged the archive: by seconds normally, and by 53 of 161 entries at
a node that had just restarted. It now catches up first, or answers 503.

The feed, item edits and long backlogs showed no defect in 13 runs at five commits up to `8f3e1c9`, six of them with a
backlog of 120,000 sales. The 60 s of a wait start when a round's last fault has ended, which includes restarting the killed
nodes. At a load average of 85, restarting took up to 65 s, so such a run does not show P5's time from the heal. The two backlog runs at
`8f3e1c9` do: 13.6 s and 11.7 s.

## Earlier results

Four `local` runs at commit `a4a42fb` (seeds 560 to 563; 2 or 3 stores, 2 or 3 shards, two at a time on a shared 32-core
machine) had no violation. They injected 34 link faults, 67 store faults and 42 shard faults, with every kind at least once,
and had 381,655 accepted operations and 442 compensations. Seeds 560 and 563 had a backlog of 120,000 sales, which every hub
had merged and archived within 16 s of the heal.

| P1 | P2 | P3 | P4 | P5 | S3 | Replay | Refusals | Balances | Gift cards | Feed | Item edits |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2,699,582 | 108,307 | 12,607 | 52,864 | 558,470 | 154 | 37,616 | 354,893 | 286,054 | 7,958 | 1,533,178 | 14,795 |

Each figure counts checked facts, such as one operation at one hub. Two more runs at commit `1493c61` (seeds 566, with that
backlog, and 567) had no violation either.

With the checks of stock records, two runs (seed 22 at `91721d1`, seed 25 at `41857b4`) had 27 faults, 45,735 accepted
operations and no violation. In eight `--disasters` runs at commits `8c8f942` to `41857b4` (seeds 16 to 21, 23 and 24), every
acknowledged operation was in the history once. Seven of them failed on other checks:

| Violation at those commits | Seeds |
|---|---|
| A store that is retired as lost stays in the feed's `lagging_stores`. | 17 to 20, 23 |
| Its pending delivery lines are never booked. | 17, 19 |
| After a restore of the hubs, the feed repeats salvaged operations under new ids. | 17, 21, 23, 24 |

All three are fixed: seeds 11 and 17 pass.

## Results during the development of 0.2.0

Three `local` runs, each on an 8-core VM, four `local --disasters` runs (seeds 11, 17, 31 and 33, with
`--stores 2 --shards 2 --tills 2 --duration-s 200`) and one `remote` run on ten machines had no violation. They preceded the last changes to
salvage, failover and the ledger. The remote run had 55,355 accepted operations, under two partitions, three power losses (one of all stores'
hosts at once, during a cut), a paused hub, a slow disk and a slow, lossy link.

| Checked facts | P1 | P2 | P3 | P4 | P5 | S3 |
|---|---|---|---|---|---|---|
| The three `local` runs | 863,234 | 174,876 | 7,251 | 31,798 | 60,441 | 180 |
| The `remote` run | 397,333 | 81,643 | 2,346 | 12,866 | 16,270 | 63 |

Clock jumps last ran on separate machines at commit `d74255d`, before release 0.1.0.

## Open violations with `--disasters`

Two of the last four runs failed, each on one rule. Neither is fixed.

| Seed | Rule | What the history shows |
|---|---|---|
| 1799423381 | `GIFT_CARD_BALANCE_MATCHES_HISTORY` | 787 cards for 786 issues. The extra card's amount is that of an unanswered issue during a store's fork. |
| 1799428079 | `SIGNUP_IS_UNIQUE` | A store was rebuilt, and the hubs were then restored. Afterwards several signups of one account counted as accepted, one with the mode `partitioned`, and no `duplicate_signup` was listed. The suspect is 1184a34, which salvages every pending signup as accepted. |
