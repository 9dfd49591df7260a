package com.valmere.escrow.bench.distributed;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.AuditResult;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.ItemTotals;
import com.valmere.escrow.bench.check.TotalsChecksum;
import com.valmere.escrow.traffic.Product;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * What the hubs hold while no till sells.
 *
 * @param scarceBalances the balance of each scarce product, in the catalog's order
 * @param operationCounts the operations that the audit found in each hub's archive
 * @param epochsByStore each store's epoch, which rises with each lease that it loses
 * @param errors the audit's findings
 */
record LedgerState(
        TotalsChecksum totals,
        List<Long> scarceBalances,
        List<Long> operationCounts,
        Map<Integer, Long> epochsByStore,
        Errors errors) {
    private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration SETTLE_INTERVAL = Duration.ofSeconds(1);

    /** Waits until the hubs have all that the stores recorded, and then reads the totals during an audit. */
    static LedgerState read(Chain chain, List<Product> products, boolean comparesSlices, Consumer<String> progress) {
        Errors errors = new Errors();
        if (!waitUntilSettled(chain)) {
            errors.add("stores were still disconnected or reporting after " + SETTLE_TIMEOUT.toSeconds() + " s");
        }
        progress.accept("Reading the ledger's totals, and auditing.");
        CompletableFuture<ItemTotals> reading =
                ItemTotals.startReading(chain, products).whenComplete((_, _) -> progress.accept("Read the totals."));
        AuditResult audit = chain.runAudit(comparesSlices);
        progress.accept("The audit counts " + audit.operationCounts() + " operations at the hubs.");
        audit.findings().forEach(finding -> errors.add("audit: " + finding));
        ItemTotals totals = chain.await(reading);
        return new LedgerState(
                TotalsChecksum.of(totals),
                IntStream.range(0, products.size())
                        .filter(product -> products.get(product).isScarce())
                        .mapToObj(product -> totals.balances()[product])
                        .toList(),
                audit.operationCounts(),
                new HubApi(chain, 1).readEpochs(),
                errors);
    }

    /** Returns the balances from which false refusals are counted. An item that is not scarce has its full stock. */
    ItemTotals toItemTotals(List<Product> products) {
        if (products.stream().filter(Product::isScarce).count() != scarceBalances.size()) {
            throw new CommandException("'prepare' and 'load' were given different catalogs");
        }
        ItemTotals itemTotals = new ItemTotals(products.size());
        Iterator<Long> balances = scarceBalances.iterator();
        for (int index = 0; index < products.size(); index++) {
            Product product = products.get(index);
            itemTotals.add(index, product.isScarce() ? balances.next() : product.stock(), 0);
        }
        return itemTotals;
    }

    private static boolean waitUntilSettled(Chain chain) {
        HubApi hub = new HubApi(chain, 1);
        return hub.waitUntil(SETTLE_TIMEOUT, () -> {
            List<JsonNode> earlierStores = hub.readList("/v1/stores", "stores");
            chain.sleep(SETTLE_INTERVAL);
            List<JsonNode> stores = hub.readList("/v1/stores", "stores");
            return sumMergedPositions(stores) == sumMergedPositions(earlierStores)
                    && stores.stream()
                            .allMatch(store ->
                                    store.required("mode").stringValue().equals("connected"));
        });
    }

    private static long sumMergedPositions(List<JsonNode> stores) {
        return stores.stream()
                .mapToLong(store -> store.required("merged_position").longValue())
                .sum();
    }
}
