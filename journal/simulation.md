# The whole-chain simulation

## Problem

The promises must hold under combinations of faults that a test on real processes reaches about once a
day, and a failure there does not replay.

## Design

- **Simulate below the node, not below the state machine.** The fake is `NodeContext`, so Raft, the log
  store, the rejoin gate, the gateway and the HTTP handlers all run. Every bug below was outside the two state
  machines' escrow logic, and a simulation of those alone would have found none of them.
- **Exact balances, checked late.** While a till has no answer, the model cannot know the true balance. It
  records the shard's state after every command, and checks each against the outcomes once all are known.
  Oversell is checked at once, against a bound that counts unanswered credits and ignores unanswered debits.
- **Power fails between two disk operations.** A background task runs atomically in virtual time, so a power
  loss between events would never fall between a write and its sync. The disk counts operations instead.
- **Planted bugs are bytecode prologues**, added by a test class loader, so production code has no switches.

## What it found

| Bug | How often | Fix |
|---|---|---|
| A late duplicate of an audit's first step reopened a closed session, and a later step halted the hub node. The same hole could have compared a newer ledger with older sums. | 1 of 700 seeds | A step runs only if its session has the earlier steps, at the same cut. |
| On a full disk, a lookup flushed the event log's buffer, failed, and left it flipped. Later records went to the wrong offset. | 1 of 2,000 | A failed write leaves the buffer as it was. |
| A refactoring dropped the rule that a store refuses writes until it has connected once. A rebuilt store then reused positions, or halted. | 13 of 160, within ten minutes of the commit | The rule is back, with a test. |
| `bench flap` called an endpoint that did not exist. | First run | Added. |

One failure in 2,500 was the test's. It unblocked an item 7 s after the faults ended, and a delayed attempt of
an earlier request blocked it again. A `PUT` has no idempotency key, so an attempt with an unknown outcome can
take effect after a later one. The run now waits out the longest message delay first, and docs/hub-api.md
states the limit.

## Wrong guesses

- **That the first seeds would fail.** The first 4,300 passed, which said little. A coverage report of 150
  seeds listed what never ran: audits, retirement, rebuilds, expiry of outcomes, reads, and corruption of the
  event log. The first three bugs above came only after those were added.
- **That removing the state machine's epoch check removes the fence.** No seed of 40 noticed, because the
  store's link drops a reply of another epoch before it becomes a command. With both checks removed, 19 of 50 do.
- **That faults should hit all nodes alike.** Half of a small chain's nodes are hubs, so a uniform draw kept the
  ledger down for much of a run. Three faults in four now hit a store, and half aim at a leader. With that and
  more faults and requests, the missing oversell limit showed in 13 of 100 seeds, up from 2 of 40.
- **That the model would dominate the cost.** It is about 15% of the profile, which is otherwise flat. A seed
  takes 1 to 4 s of one core on a shared machine. For 12 seeds on two threads, turning the optimizing
  compiler off cut CPU time from 85 s to 50 s, so the test command does.

## Scale

At 1,800 stores, three nodes each would spend most events on heartbeats, so the benchmarks give each store one
node without Raft. A flash-sale round then takes about 70 s of one core. The full catalog does not fit: each
store keeps its own, in one heap.

The catalog's size matters to `long-cut`. Shares of lines falsely refused, one run each:

| Catalog | Allocation policy | Static even split |
|---|---|---|
| 2,000 items, 0.1 sales/s a store | 0.0055% | 0.0051% |
| 20,000 items, 0.33 sales/s | 0.095% | 0.019% |
| The same, after slow sellers got a margin and imported items a larger first share | 0.0053% | 0.020% |

The second row met the 0.1% goal and still lost to the even split by five times.

## Two findings of the long mode

- **Seed 1799388561000047, a bug.** A follower forwarded a sale into a one-way cut that ended without an election, and waited
  7 s for the answer. The first forward now times out after 1.5 s, and is repeated.
- **Seed 1799389370000124, a fault that outlived its end.** An audit said that a hub did not answer, 14 s after the last fault.
  A link that had been throttled was still sending its queue at the low rate, and dropped new messages. The audit was right, so
  it now waits for that queue. A first version delayed the checks of the balances too, which a model's independent review found less strict.

## Stock records and standby parts

The model was written from the design, and first ran when the product's unit tests already passed. Its rules for waiting
removals were corrected after reading the ledger's code.

| Bug | Seeds | Fix |
|---|---|---|
| A grant between two parts of a backlog promoted standby units that the next part spent: an exclusive part of 33, with a slice of 0 and a balance of 3. | 11 of 120 | Grants wait for the last part. |
| A retiring store got no new items, so its delivery of an item that was created during its last cut never reached the ledger. | 1 of 120 | It gets them before its retirement. |
| A retiring store got no record corrections, so its record differed from the hub's after a cancelled find. | 1 of 200 | It gets them. |
| A refund to points or a card at another store could exceed its original unlisted. | 17 of 200 | It is an excess return. The fix was already in progress. |
| A rebuilt store forgot its pending delivery lines. | 4 of 600 | The seed carries them, from the history. |
| One borrow sums the waiting sales, so a sale that the balance covered was refused as `exhausted`. | 2 of 600 | A denial carries the balance. |

Wrong guesses of the model:

- **That an exclusive part never exceeds its slice.** It does at the shard, in 20 of the first 38 runs, while a promotion is
  in flight and the store has released those standby units. That is a safe upper bound, so the check applies once the
  store has acknowledged every directive.
- **That a count or a find changes the balance in its own command.** Both wait for recalls. The model keeps the pending
  loss, as an interval, because the shard may net the counts of one report.
- **That P2's bound starts when the shard notices a cut.** A store can spend standby before that, so the bound also counts a
  store with an unmerged operation in mode `partitioned`.

## Benchmarks at 1,800 simulated stores, on version 0.1.0

These figures predate stock records and standby parts, and used plentiful stock. They have not been measured again. Each is one run of a
command in [Simulation](../docs/simulation.md#benchmarks-at-1800-stores), with 2 shards, 300 affected stores and no errors, and took one
core for 10 to 15 minutes.

| Scenario | Result |
|---|---|
| `flash-sale`, nothing cut | Exactly 40,000 sold and no false refusal. Ten times the attempts: 7% less hub work. |
| `flash-sale`, busy stores cut | 1.1% oversold; 15.9% after an even split, of the 17.3% that those stores held |
| `flash-sale`, deserted stores cut | Exactly 40,000 sold, also after an even split |
| `flap` | 22,387 cuts and 18,156 epochs. Slices 1.000 times the control's, and an equal p99. Flapping stores falsely refused 0.22% of sales. |
| `long-cut` | 0.005% of 21 million lines falsely refused; a static even split, 0.020% |

## How often each planted bug is exposed

Counted at commit `c93673b4`. Any change to node logic changes what a seed does, and so these counts.

| Bug | Method | Seeds that expose it, of 16 |
|---|---|---|
| No epoch fence | `HubLink.handleReply` | 3 |
| No cursor check | `ReportMerger.startsAtCursor` | 14 |
| No oversell limit | `Grants.getHeadroom` | 15 |
| A settlement does not wait | `Settlement.isWaiting` | 8 |
| Standby is spent while connected | `Coverage.checkDebit` | 12 |
| A flap renews spent standby | `Counts.applyStockSums` | 6 |
| A count is applied twice | `Adjustments.applyCount` | 12 |
| A find is cancelled although connected stores hold the units | `Adjustments.tryFindCancellation` | 3 |
