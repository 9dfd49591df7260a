package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Skus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Replays a user's own baskets in order, over and over. Each source starts at a basket of its own. */
public final class RecordedBaskets implements BasketModel {
    private final List<List<Line>> baskets = new ArrayList<>();
    private final List<Product> products;

    /** @param rows one basket each, as comma-separated item names, which become skus; blank rows are skipped */
    public RecordedBaskets(List<String> rows, StoreSizes stores) {
        Map<String, Integer> indexOfSku = new HashMap<>();
        List<String> skus = new ArrayList<>();
        IntArrayList lineCounts = new IntArrayList();
        for (int row = 0; row < rows.size(); row++) {
            List<Line> lines = new ArrayList<>();
            for (String sku : splitRow(rows.get(row), row + 1)) {
                int index = indexOfSku.computeIfAbsent(Skus.canonicalize(sku), _ -> skus.size());
                if (index == skus.size()) {
                    skus.add(sku);
                    lineCounts.add(0);
                }
                lineCounts.set(index, lineCounts.getInt(index) + 1);
                lines.add(new Line(index, 1, Line.NO_PRICE));
            }
            if (!lines.isEmpty()) {
                baskets.add(List.copyOf(lines));
            }
        }
        if (baskets.isEmpty()) {
            throw new IllegalArgumentException("the file has no basket");
        }
        double weeklyPasses = Math.ceil(stores.getSalesPerSecond() * STOCK_DURATION_SECONDS / baskets.size());
        products = IntStream.range(0, skus.size())
                .mapToObj(index ->
                        new Product(skus.get(index), false, (long) (weeklyPasses * lineCounts.getInt(index)), false))
                .toList();
    }

    @Override
    public List<Product> getProducts() {
        return products;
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

    private static List<String> splitRow(String row, int lineNumber) {
        List<String> names = new ArrayList<>();
        for (String cell : row.replace("\uFEFF", "").split(",", -1)) {
            String name = cell.strip();
            if (name.length() > Skus.MAX_LENGTH) {
                throw new IllegalArgumentException(
                        "line " + lineNumber + ": a name has more than " + Skus.MAX_LENGTH + " characters: " + name);
            }
            if (!name.isEmpty()) {
                names.add(name);
            }
        }
        if (names.size() > Limits.MAX_LINE_COUNT) {
            throw new IllegalArgumentException(
                    "line " + lineNumber + ": a basket has more than " + Limits.MAX_LINE_COUNT + " items");
        }
        return names;
    }
}
