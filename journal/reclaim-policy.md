# Stranded stock against oversold stock

A cut-off store holds units that the hub cannot see. Leaving them strands them if the store has no customers; granting
them again oversells if it has. The hub cannot tell which.

## Options

- **none**: strict escrow.
- **full**: after the reclaim delay, any slice of a partitioned store may be granted again, within `oversell_limit`.
- **forecast**: only the part that the store's learned rate says it has not sold.
- **lapse**: full, and the store releases its slice of an item with under 100 units a store 10 s into a partition. It is
  commit 2701f8a; the next commit removes it.

## Measurements

`escrow bench flash-sale --simulated --stores 1800 --seed 2701 --reclaim-policy P`: 40,000 units, 120,000 attempts in
60 s, 300 stores cut. One run each. A cell is stranded units / oversold units / hub work, where hub work is report
entries + borrows + grants + recalls.

| Cut-off stores | They held | none | full | forecast | lapse |
|---|---|---|---|---|---|
| busy | 443 | 16 / 0 / 63,038 | 0 / 427 / 64,300 | 0 / 36 / 63,270 | 0 / 418 / 64,458 |
| deserted from the start | 600 | 600 / 0 / 63,352 | 0 / 0 / 66,537 | 0 / 0 / 66,537 | 0 / 0 / 65,961 |
| busy until the cut, then empty | 452 | 387 / 0 / 65,676 | 0 / 65 / 68,263 | 349 / 0 / 67,208 | not run |
| busy, even split | 6,864 | 625 / 0 / 48,531 | 0 / 6,239 / 69,248 | 0 / 6,239 / 69,248 | 0 / 2,338 / 68,997 |
| deserted, even split | 6,864 | 6,864 / 0 / 47,323 | 0 / 0 / 68,536 | 0 / 0 / 68,536 | 0 / 0 / 67,551 |

False refusals: with busy cut-off stores the first came with 70.8% of the stock left under all four policies (94.7%
with the even split), because a cut-off store refuses once its own slice is gone. With deserted ones it came with 0.01%
left under full and forecast, 0.25% under lapse and 1.5% under none (17.2% with the even split).

With nothing cut, exactly 40,000 were sold with no false refusal, at a hub work of 64,849; ten times the attempts made
it 61,624.

## Choice: full

It is the only policy here that strands nothing in every row without taking goods away from a store.

- Forecast looked best at first, with 36 units lost against 427. But that was before the third row existed: in the
  first "deserted" round the stores had never sold, so the forecast was trivially right. A storm that cuts a store off
  also keeps its customers at home, and there forecast strands 0.9% of the stock, which misses the goal of 99.9% sold.
  Over the first three rows it loses 385 units against full's 492, so it stays as a setting.
- Lapse was expected to help the default allocation, and does not: a busy store sells its one or two units long before
  any lapse. It helps only after an even split, which is exactly when an operator asked for the stores to have stock.
- What keeps oversell at 1.1% is not the reclaim policy but the allocation: only a tenth of a scarce item is out in
  slices. That costs borrows: the p99 of a flash-sale purchase is 150 to 300 ms.
