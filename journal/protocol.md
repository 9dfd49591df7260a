# The session protocol

## Starting point

The design came with an executable model of one key on one shard. Before any code: 2,000 seeded schedules kept every
invariant, 470 of them with overruns, and each of its five mutations was caught within 11 seeds (no epoch fence: seed
10; no cursor check, no directive order, no settlement wait: seed 0; no oversell limit: seed 6).

The ideas are O'Neil's escrow, the demarcation protocol's "the giver tightens before the receiver loosens", and sagas.
The papers themselves could not be obtained, so they are known here only through the design's summary. What was read is
AntidoteDB's `bcounter_mgr.erl`. Three things in it shaped this protocol, all by contrast:

- A decrement without rights fails at once, and rights are requested on a timer. Here the sale waits up to 1 s and the
  request leaves at once, because a refusal that the chain could have covered is the cost that matters.
- A request names an amount to transfer, so a repeated request transfers again, and needs a grace period. Here a borrow
  names the slice that is needed, and repeating it is free.
- Replicas ask each other, richest first. With 1,800 stores that is a broadcast; here the shard is the one broker. It
  keeps "richest first", measured against each store's target.

## Decisions that the model left open

**Who learns demand.** Options: the store, which asks for targets; or the shard, which sees every sale in reports. The
store would need per-item rates in its 100 MiB and a request per refill, and the policy would be split over two
programs. The shard needs 4 more bytes a cell. Chosen: the shard. The store only reports, borrows and obeys.

**How a report is made.** Options: seal a replicated accumulator with a Raft command; or sum the event log from the
shard's cursor. Sealing costs a store commit every 500 ms and before every borrow, and its memory grows with the
accounts touched in a cut. Chosen: sum the log, exactly as the model does. Any leader can do it from any cursor.

**Partial reports.** A part is simply a report over a sub-range. Applying each part at once would bound the shard's
memory, but a deficit could then appear while the session is still partitioned, with either no claim or one claim per
part: several compensations for one overrun. Chosen: stage them as received (about 5 bytes an entry), apply them whole.

**The catalog.** First idea: a separate stream, with each store's initial share reserved for it even while cut off.
That is wrong: the share could be reclaimed and sold elsewhere, and the store would then receive it on reconnecting
and sell it before the recall arrived, an oversell of units that it never held in the cut. Chosen: catalog pages are
ordinary directives, cancelled by the fence like any grant, and given again only from the pool.

**Recall by level.** A recall says "keep at most n", not "release n". It is idempotent, and correct although the shard's
view of a slice is up to 500 ms old.

**Reclaim with many borrowers.** "Recall first, then reclaim", applied borrower by borrower, serves one borrower per
round trip: each sees the previous one's fresh grant as a live slice to recall. The shard instead computes what would
still be missing if every responsive store released everything, and reclaims that much at once.

**Time.** If the ledger measured the reclaim delay on stamped wall time, a clock set back three days would stop
reclaim for three days. Timeouts are commands from the leader's monotonic clock instead; stamped time only dates
records and ages demand, in steps clamped to between 0 and 1 hour.

**A poisoned report.** An exception in a state machine halts all three replicas on the same command. Reports are
therefore validated before they change anything, and ledger arithmetic saturates at 2^61 instead of throwing.

## Check

`RandomScheduleTest` runs the production ledger against model stores with several keys, partial reports, imports,
adjustments and a replica restored in mid-run. 20,000 seeds passed on the first run of that size.
