package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * The items and accounts of one run.
 *
 * @param runId digits that start every sku, account and till, so that runs can share a deployment
 */
record Catalog(String runId) {
    enum ItemClass {
        PLENTIFUL(4, 100_000_000),
        /** Never voided, so that {@code sold} only grows. */
        MONOTONIC(2, 100_000_000),
        /** Scarce, with an oversell limit of 0. */
        STRICT(2, 60),
        /** Restocked only when it is sold out, so that a long cut causes an overrun. */
        CONTESTED(5, 60),
        /** The same, with a small oversell limit. */
        LIMITED(2, 60),
        /** Scarce, with the default oversell limit. */
        SCARCE(3, 60),
        /** Scarce, and the only class that gets negative adjustments. */
        ADJUSTED(2, 60),
        /** Renamed, blocked and unblocked all the time. */
        EDITED(2, 100_000_000),
        /** Scarce, with stock records and a small oversell limit, so that slices have standby parts. */
        LOCATED(3, 0, 12),
        /** Only sold beyond the exclusive part, and then delivered again. */
        PROBED(1, 0, 12),
        /** Sold, and blocked by the stores themselves. */
        LOCALLY_BLOCKED(1, 0, 1_000_000),
        /** Counted, and so plentiful that no count changes {@code unlocated}. */
        COUNTED(2, 0, 1_000_000),
        /** The same, and its counts are corrected, and its deliveries and write-offs voided. */
        UNDONE(1, 0, 1_000_000),
        /** Ordered, picked up and counted. */
        ORDERED(2, 0, 40),
        /** Partly unlocated, and sold with goods in hand, so that the hubs cancel some finds. */
        FOUND(4, 90, 10),
        /** Scarce, sold with goods in hand, and counted, which renews the found limit. */
        RECOUNTED(2, 40, 10);

        private final int itemCount;
        private final long initialStock;
        private final long stockPerStore;

        ItemClass(int itemCount, long initialStock) {
            this(itemCount, initialStock, 0);
        }

        ItemClass(int itemCount, long initialStock, long stockPerStore) {
            this.itemCount = itemCount;
            this.initialStock = initialStock;
            this.stockPerStore = stockPerStore;
        }

        long getStockPerStore() {
            return stockPerStore;
        }
    }

    static final long NEW_ITEM_INTERVAL_US = 5_000_000;

    private static final int ACCOUNT_COUNT = 12;
    private static final long SMALL_OVERSELL_LIMIT = 4;

    List<String> listSkus(ItemClass... itemClasses) {
        return Arrays.stream(itemClasses)
                .flatMap(itemClass -> IntStream.range(0, itemClass.itemCount)
                        .mapToObj(index -> runId + "-" + itemClass + "-" + index))
                .toList();
    }

    List<String> listScarceSkus() {
        return listSkus(ItemClass.STRICT, ItemClass.SCARCE, ItemClass.ADJUSTED);
    }

    List<String> listContestedSkus() {
        return listSkus(ItemClass.CONTESTED, ItemClass.LIMITED);
    }

    List<String> listExhaustibleSkus() {
        return Stream.of(listScarceSkus(), listContestedSkus(), listScarceLocatedSkus())
                .flatMap(List::stream)
                .toList();
    }

    List<String> listScarceLocatedSkus() {
        return listSkus(ItemClass.LOCATED, ItemClass.FOUND, ItemClass.RECOUNTED, ItemClass.ORDERED);
    }

    /** Returns the sku that tills deliver at {@code timeUs}, before and after the operator creates its item. */
    String getNewSku(long timeUs) {
        return runId + "-NEW-" + timeUs / NEW_ITEM_INTERVAL_US;
    }

    List<String> listAccounts() {
        return IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(index -> runId + "1" + index)
                .toList();
    }

    String getSignupAccount(long index) {
        return runId + "2" + index;
    }

    /** Returns an account that is never created, so that its points are parked. */
    String getUnknownAccount() {
        return runId + "3";
    }

    /** Returns one of many such accounts, so that a backlog has many keys. */
    String getUnknownAccount(int index) {
        return getUnknownAccount() + index;
    }

    /** Returns each item's import row, with the properties that the checker needs. */
    List<ObjectNode> describeItems() {
        List<ObjectNode> items = new ArrayList<>();
        for (ItemClass itemClass : ItemClass.values()) {
            for (String sku : listSkus(itemClass)) {
                ObjectNode item = Json.createObject()
                        .put("sku", sku)
                        .put("name", sku)
                        .put("unit", "each")
                        .put("stock", itemClass.initialStock)
                        .put("stock_per_store", itemClass.stockPerStore)
                        .put("is_fully_located", itemClass == ItemClass.COUNTED || itemClass == ItemClass.UNDONE)
                        .put("is_monotonic", itemClass == ItemClass.MONOTONIC);
                if (itemClass == ItemClass.STRICT || itemClass == ItemClass.LIMITED || itemClass == ItemClass.LOCATED) {
                    item.put("oversell_limit", itemClass == ItemClass.STRICT ? 0 : SMALL_OVERSELL_LIMIT);
                }
                items.add(item);
            }
        }
        return items;
    }

    /** Returns import rows with balances below, above and far above the roaming allowance cap. */
    List<ObjectNode> describeAccounts(List<Integer> stores) {
        long[] balances = {100, 700, 5_000, 10_000_000};
        return IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(index -> Json.createObject()
                        .put("account", listAccounts().get(index))
                        .put("points", balances[index % balances.length])
                        .put("home_store", stores.get(index % stores.size())))
                .toList();
    }
}
