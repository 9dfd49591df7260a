package com.valmere.escrow.bench.baskets;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Acknowledgements;
import com.valmere.escrow.bench.check.HubCheck;
import com.valmere.escrow.bench.check.ItemTotals;
import com.valmere.escrow.bench.load.Outcome;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.Product;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** What the ledger must show after the sales that stores have acknowledged so far. Confined to one thread. */
final class ExpectedLedger {
    private final List<Product> products;
    private final ItemTotals openingTotals;
    private final Acknowledgements acknowledgements;
    private final long[] foundUnits;
    private final long[] partitionedUnits;
    private final UnitsInHand unitsInHand;

    /** @param openingStock the sum of the stores' records of each product */
    ExpectedLedger(List<Product> products, long[] openingStock, UnitsInHand unitsInHand) {
        this.products = products;
        this.openingTotals = new ItemTotals(openingStock, new long[products.size()]);
        this.acknowledgements = new Acknowledgements(products.size());
        this.foundUnits = new long[products.size()];
        this.partitionedUnits = new long[products.size()];
        this.unitsInHand = unitsInHand;
    }

    boolean hasUnits(int product, long quantity) {
        return openingTotals.balances()[product] + acknowledgements.totals().balances()[product] >= quantity;
    }

    /** @throws IllegalStateException if the receipt's {@code found_lines} exceed what the sale allows */
    void recordSale(int store, TillRequest request, Outcome receipt) {
        Operation.Sale sale = (Operation.Sale) request.operation();
        acknowledgements.addOperation(store, receipt.getPosition(), request, products);
        for (Line line : sale.lines()) {
            acknowledgements.totals().add((int) line.itemKey(), -line.quantity(), line.quantity());
            partitionedUnits[(int) line.itemKey()] += receipt.isPartitioned() ? line.quantity() : 0;
            unitsInHand.addSale(store, line, receipt.isPartitioned(), sale.hasGoodsInHand());
        }
        for (JsonNode foundLine : receipt.body().path("found_lines")) {
            String sku = foundLine.required("sku").stringValue();
            long quantity = foundLine.required("quantity").longValue();
            int product = (int) sale.lines().stream()
                    .filter(line -> products.get((int) line.itemKey()).sku().equals(sku))
                    .filter(line -> sale.hasGoodsInHand() && quantity > 0 && quantity <= line.quantity())
                    .findFirst()
                    .orElseThrow(
                            () -> new IllegalStateException("found_lines do not match the sale: " + receipt.body()))
                    .itemKey();
            foundUnits[product] += quantity;
            unitsInHand.addFind(store, product, quantity, receipt.isPartitioned());
            acknowledgements.totals().add(product, quantity, 0);
        }
    }

    /** Compares the hubs of the healed chain with the acknowledged sales, and reports the units oversold and found. */
    void checkHubs(Chain chain, Figures figures) {
        HubCheck check = new HubCheck(chain, acknowledgements, figures.getErrors());
        check.waitUntilMerged();
        Map<String, JsonNode> items = new ConcurrentHashMap<>();
        chain.await(new HubApi(chain, 1)
                .scanItems(item -> items.put(item.required("sku").stringValue(), item)));
        long oversoldUnits = 0;
        long cancelledUnits = 0;
        for (int product = 0; product < products.size(); product++) {
            JsonNode item =
                    Objects.requireNonNull(items.get(products.get(product).sku()));
            long compensated = item.required("compensated").longValue();
            long debt = item.required("debt").longValue();
            // The only adjustments here are the shard's cancellations of found units, which alone can repay debt.
            long cancelled = -item.required("adjusted").longValue();
            // Units that a cut-off store sells in hand beyond the chain's stock get no backorder.
            long excessUnits =
                    acknowledgements.totals().sold()[product] - openingTotals.balances()[product] - foundUnits[product];
            long excessInHandUnits = Math.clamp(excessUnits, 0, unitsInHand.sumMaxUnits(product));
            long maxDebt = Math.max(0, excessUnits + cancelled - unitsInHand.getMinUnits(product));
            // Only those and the cancellations can cause a shortfall, which ItemTotals does not subtract.
            long shortfall = item.required("shortfall").longValue();
            if (cancelled < 0
                    || shortfall > cancelled + excessInHandUnits
                    || cancelled > foundUnits[product]
                    || compensated < debt
                    || debt > maxDebt
                    || compensated > Math.min(partitionedUnits[product], debt + foundUnits[product])) {
                figures.getErrors()
                        .add("after %d units were found and %d sold while partitioned, the ledger has %s"
                                .formatted(foundUnits[product], partitionedUnits[product], item));
            }
            acknowledgements.totals().add(product, shortfall - cancelled, 0);
            oversoldUnits += compensated;
            cancelledUnits += cancelled;
        }
        check.checkOperations(openingTotals, products);
        figures.putCount(
                "sold_units", LongStream.of(acknowledgements.totals().sold()).sum());
        figures.putCount("oversold_units", oversoldUnits);
        figures.putCount("found_units", LongStream.of(foundUnits).sum());
        figures.putCount("cancelled_found_units", cancelledUnits);
        figures.putCount("checked_operations", acknowledgements.countOperations());
    }
}
