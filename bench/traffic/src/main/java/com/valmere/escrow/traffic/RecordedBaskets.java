package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Line;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Replays a user's own baskets in order, cyclically. Each source starts at a basket of its own. */
public final class RecordedBaskets implements BasketModel {
    private final List<List<Line>> baskets;
    private final List<Product> products;
    private final long[] units;

    public RecordedBaskets(BasketHistory history, StoreSizes stores) {
        baskets = history.stores().stream()
                .flatMap(List::stream)
                .map(BasketHistory.Basket::lines)
                .toList();
        List<String> skus = history.skus();
        units = new long[skus.size()];
        baskets.forEach(lines -> lines.forEach(line -> units[(int) line.itemKey()] += line.quantity()));
        double weeklyPasses = Math.ceil(stores.getSalesPerSecond() * STOCK_DURATION_SECONDS / baskets.size());
        products = IntStream.range(0, skus.size())
                .mapToObj(index -> new Product(skus.get(index), false, (long) (weeklyPasses * units[index]), false))
                .toList();
    }

    @Override
    public List<Product> getProducts() {
        return products;
    }

    @Override
    public void forEachExpectedQuantity(int store, SalesPlan plan, DemandConsumer consumer) {
        for (int product = 0; product < units.length; product++) {
            consumer.accept(product, plan.saleCount() * (double) units[product] / baskets.size());
        }
    }

    @Override
    public Source createSource(int store, SplittableRandom random) {
        return new Source() {
            private int index = random.nextInt(baskets.size());

            @Override
            public List<Line> createBasket(long elapsedMs) {
                index = (index + 1) % baskets.size();
                return baskets.get(index);
            }
        };
    }
}
