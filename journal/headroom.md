# Headroom: a three-day cut, and ten times the catalogue or the stores

The goal is that none of these needs a redesign, and that memory does not grow with a cut. Each figure is one run on a shared
32-core VM whose other cores were saturated, so latencies are pessimistic. docs/performance.md has the commands.

## The three-day cut

One store had 8.64 million operations of backlog, on 2 million accounts and a 20 Mbit/s link. Its leader and a shard's leader were
killed 3 s after the heal. Each row adds to the one above.

| Version | Shards | Balances, s | Its sales that borrowed, from 8 s after the heal |
|---|---|---|---|
| One summary | 2 | 52.7 | |
| One summary | 8 | 30.9 | |
| Full summaries are sealed in files | 8 | 7.5 | 25% to 65% a second, in each of the 17 that were inspected |
| A fence tops up the slices whose grants it cancels | 8 | 7.0 | None in the 8 that were inspected |

**The summary stopped too early.** [The summary](reconnection.md) ended at 32,000 keys a shard, to bound its memory. Six hours of
a median store on 8 shards are about 22,000, so no storm had reached that limit; a longer cut, a larger store or fewer shards do.
The rest was then read at the heal, one part after another, while the store refused nearly every sale because its slices were
empty. With 2 shards that came within 8 s of P5's limit.

| Option | Verdict |
|---|---|
| One summary without a limit | The fewest bytes, since each key is sent once. But memory grows with the accounts, and one report would occupy a shard for seconds. |
| A limit for the store, divided by the shards | Helps only small chains, and moves the same cliff. |
| **Seal a full summary in a file, and begin the next** | Memory is unchanged. Best sellers are repeated in every part. |

The files share `FileCache` with the prepared history blocks. A damaged one costs a scan of its range.

**A lapse lost the refills.** The killed leaders made the first recovery lapse. Its merge had refilled every item that the cut
had emptied, and the next fence cancelled those grants. The design said that a mode change grants nothing, so each item waited for
its next sale, which then had to borrow. The same loss had been seen after imports of demand, and had been taken for a flaw of the
benchmark. The fence now tops up the items of the grants that it cancels. That cannot hoard, because a refill stops at the target, and its
work is bounded by what the store had been granted already. Points and gift cards are left out: their refill is the whole pool, which
should not follow a link that has just failed.

What is left:

- Slices aim to cover two days, so a third of the backlog's baskets had a short line.
- Until its merge, most of the store's sales wait for a borrow's timeout. Its p99 over the 100 s after the heal was 1.3 s.
- By arithmetic the history is about 200 MB, which needs 80 s of that link. It took 86 s.

## Ten times the catalogue

4 million items, 2 stores and 2 shards ran unchanged, with no error. The import took 93 s. After it a store node's resident size was
256 to 284 MiB, and a hub node's 1.5 to 2.5 GiB.

## Ten times the stores

The flash sale on 18,000 simulated stores, with 400,000 units, took one core 28 minutes. It sold exactly its stock with nothing
cut, and 1.17% more with 3,000 busy stores cut. The hubs' work was 1.5 entries a unit in both rounds. The peak and the storm were
not simulated at that size: 18,000 full catalogues do not fit in one heap.

## A directive that waited behind the shard's own queue

A lost directive is resent from the back of the shard's queue, and that wait counted as the store's stall. During an import the
queue can take longer than the session timeout, so one loss expired the session. Only the time in flight counts now. This was found
by reading the code, as a suspect for the [full chain's slow import](full-chain.md#the-second-run); its effect there is not measured.

That change had a defect, which a model's review found. If a store's probes of a new epoch arrived but its complete reports did not, nothing
was resent, the stall stood still, and the session stayed live for ever with its slices stranded. With no directive in flight, that had
been possible before too. A live session now also expires after waiting a session timeout for its fence.
