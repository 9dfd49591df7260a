package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.ChainImport;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.Product;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A web shop sends orders through the relay of hub 1. Each is then picked up with a substitution, or cancelled. */
public record OrdersScenario(long seed, int ordersPerSecond, int lineCount, Duration warmup, Duration duration) {
    private static final int ITEM_COUNT = 2_000;

    public Figures run(Chain chain, Consumer<String> progress) {
        Figures figures = new Figures("orders", seed, chain.getStoreCount());
        String prefix = "order-" + Long.toString(chain.getTimeNs(), Character.MAX_RADIX);
        List<Product> products = IntStream.range(0, ITEM_COUNT)
                .mapToObj(index -> new Product(prefix + "-" + index, false, 0, false))
                .toList();
        int orderCount = Math.toIntExact(ordersPerSecond * warmup.plus(duration).toMillis() / 1_000);
        // No run can exhaust it.
        long stock = (orderCount + 1L) * RelayedOrders.MAX_QUANTITY;
        List<Line> shelf = IntStream.range(0, ITEM_COUNT)
                .mapToObj(index -> new Line(index, stock, Line.NO_PRICE))
                .toList();
        HubApi hub = new HubApi(chain, 1);
        ChainImport.importProducts(hub, products);
        hub.waitForPropagation();
        ChainImport.importStock(chain, products, CheckedRun.listStores(chain), _ -> shelf);

        progress.accept("Sending " + orderCount + " orders.");
        RelayedOrders orders = new RelayedOrders(chain, prefix, products, stock, figures.getErrors());
        chain.await(orders.sendOrders(this, orderCount));
        orders.putFigures(figures, duration);

        progress.accept("Comparing the stock records.");
        CheckedRun.runAudit(chain, figures);
        CheckedRun.listStores(chain).forEach(store -> orders.checkStore(hub, store));
        return figures;
    }
}
