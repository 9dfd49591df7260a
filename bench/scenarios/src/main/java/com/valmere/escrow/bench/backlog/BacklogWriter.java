package com.valmere.escrow.bench.backlog;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.check.HistoryDigest;
import com.valmere.escrow.bench.check.ItemTotals;
import com.valmere.escrow.bench.check.TotalsChecksum;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Catalog;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Shortage;
import com.valmere.escrow.traffic.OperationSource;
import com.valmere.escrow.traffic.Product;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs one store's tills against an {@link OfflineReplica}, for six hours of the store's time. The operations depend
 * only on the traffic's seed and on the replica's state. Used once.
 */
final class BacklogWriter {
    private static final long CUT_DURATION_MS = BacklogPlan.CUT_DURATION.toMillis();
    private static final int TILL_COUNT = 32;
    private static final int SAMPLE_SIZE = 2_000;

    private final OfflineReplica replica;
    private final BacklogPlan plan;
    private final int store;
    private final List<Product> products;
    private final long[] keyByProduct;
    private final OperationSource source;
    private final SplittableRandom random;
    private final List<String> tills;
    private final long[] nextSequenceByTill = new long[TILL_COUNT];
    private final ItemTotals totals;
    private final long firstSampledIndex;
    private HistoryDigest history = HistoryDigest.EMPTY;
    private HistoryDigest sample = HistoryDigest.EMPTY;
    private long elapsedMs;
    private long refusalCount;
    private long lineCount;

    BacklogWriter(OfflineReplica replica, BacklogPlan plan, int store) {
        this.replica = replica;
        this.plan = plan;
        this.store = store;
        products = new ArrayList<>(plan.traffic().getProducts());
        plan.plantedSkus().forEach(sku -> products.add(new Product(sku, false, 0, false)));
        keyByProduct = products.stream().mapToLong(this::findKey).toArray();
        source = plan.traffic().createSource(store, 0);
        random = plan.traffic().createRandom(store, -1);
        tills = IntStream.range(0, TILL_COUNT)
                .mapToObj(till -> Long.toString(plan.traffic().seed(), Character.MAX_RADIX) + "-" + till)
                .toList();
        totals = new ItemTotals(plan.traffic().getProducts().size());
        firstSampledIndex = random.nextLong(Math.max(1, plan.operationCount() - SAMPLE_SIZE));
    }

    /** Completes when the backlog is durable. */
    CompletableFuture<Backlog> writeBacklog() throws IOException {
        if (tills.stream().anyMatch(till -> replica.getState().getLog().getLastSequence(till) >= 0)) {
            throw new CommandException("store " + store + " already has the backlog of this seed");
        }
        sellPlantedItems();
        while (history.operationCount() < plan.operationCount()) {
            if (refusalCount > plan.operationCount()) {
                throw new CommandException("store " + store + " refused " + refusalCount + " operations and accepted "
                        + history.operationCount() + ": its slices are too small");
            }
            double remainingCount = (double) (plan.operationCount() - history.operationCount());
            elapsedMs += Math.round(
                    random.nextExponential() * (double) (CUT_DURATION_MS - elapsedMs) / (remainingCount + 1));
            serveCustomer(source.createOperation(elapsedMs));
        }
        return replica.commitSnapshot()
                .thenCompose(stateHash -> replica.prepareReconnection().thenApply(_ -> stateHash))
                .thenApply(stateHash -> new Backlog(
                        store, history, sample, TotalsChecksum.of(totals), refusalCount, lineCount, stateHash));
    }

    private void sellPlantedItems() {
        List<Line> lines = IntStream.range(totals.balances().length, products.size())
                .mapToObj(product -> new Line(product, plan.plantedQuantity(), Line.NO_PRICE))
                .toList();
        if (submitRequest(createRequest(new Operation.Sale(lines, Operation.NO_ACCOUNT, 0, 0, null)))
                .hasRefusal()) {
            throw new CommandException("store " + store + " has no slices of " + plan.plantedSkus());
        }
    }

    /** A sale that is refused is sent again as a new one, without the items or the redemption that were short. */
    private void serveCustomer(Operation operation) {
        TillRequest request = createRequest(operation);
        Outcome outcome = submitRequest(request);
        if (!outcome.hasRefusal()) {
            source.recordSuccess(request, null);
            addTotals(operation);
        } else if (operation instanceof Operation.Sale sale
                && outcome.getRefusal().getShortagesCount() > 0) {
            Set<Long> shortKeys = outcome.getRefusal().getShortagesList().stream()
                    .map(Shortage::getKey)
                    .collect(Collectors.toSet());
            Map<Boolean, List<Line>> linesByShortage = sale.lines().stream()
                    .collect(Collectors.partitioningBy(line -> shortKeys.contains(keyByProduct[(int) line.itemKey()])));
            List<Line> lines = linesByShortage.getOrDefault(false, List.of());
            long redeemPoints = shortKeys.contains(sale.accountKey()) ? 0 : sale.redeemPoints();
            source.recordRefusal(new Operation.Sale(
                    linesByShortage.getOrDefault(true, List.of()),
                    sale.accountKey(),
                    0,
                    sale.redeemPoints() - redeemPoints,
                    null));
            if (!lines.isEmpty()) {
                serveCustomer(new Operation.Sale(lines, sale.accountKey(), sale.earnPoints(), redeemPoints, null));
            }
        } else {
            throw new CommandException("store " + store + " refused " + request + " with " + outcome.getRefusal());
        }
    }

    private TillRequest createRequest(Operation operation) {
        int till = random.nextInt(TILL_COUNT);
        return new TillRequest(new Identity(tills.get(till), nextSequenceByTill[till]++), operation, null, null);
    }

    private Outcome submitRequest(TillRequest request) {
        TillRequest keyedRequest = new TillRequest(request.identity(), replaceKeys(request.operation()), null, null);
        // A fingerprint is only compared with that of a retry, and these tills send none.
        Attempt.Builder attempt = Attempt.newBuilder()
                .setRequest(RequestCodec.encodeRequest(keyedRequest))
                .setFingerprint(random.nextLong());
        Result result = replica.applyAttempt(attempt, CUT_DURATION_MS - elapsedMs);
        if (!(result instanceof Result.Recorded recorded)) {
            throw new CommandException("store " + store + " answered " + request + " with " + result);
        }
        if (recorded.record().getOutcome().hasRefusal()) {
            refusalCount++;
        } else {
            HistoryDigest digest = HistoryDigest.ofRequest(recorded.record().getPosition(), request, products);
            if (history.operationCount() >= firstSampledIndex && sample.operationCount() < SAMPLE_SIZE) {
                sample = sample.plus(digest);
            }
            history = history.plus(digest);
        }
        return recorded.record().getOutcome();
    }

    private void addTotals(Operation operation) {
        if (operation instanceof Operation.Sale sale) {
            sale.lines().forEach(line -> totals.add((int) line.itemKey(), -line.quantity(), line.quantity()));
            lineCount += sale.lines().size();
        } else if (operation instanceof Operation.Return goods) {
            goods.lines().forEach(line -> totals.add((int) line.itemKey(), line.quantity(), 0));
            lineCount += goods.lines().size();
        }
    }

    /** Replaces the product indexes of generated lines with the store's item keys. */
    private Operation replaceKeys(Operation operation) {
        return switch (operation) {
            case Operation.Sale sale ->
                new Operation.Sale(
                        replaceKeys(sale.lines()), sale.accountKey(), sale.earnPoints(), sale.redeemPoints(), null);
            case Operation.Return goods ->
                new Operation.Return(
                        replaceKeys(goods.lines()), goods.accountKey(), goods.reversePoints(), true, goods.original());
            default -> throw new IllegalArgumentException("a backlog has only sales and returns, got " + operation);
        };
    }

    private List<Line> replaceKeys(List<Line> lines) {
        List<Line> keyedLines = new ArrayList<>(lines.size());
        for (Line line : lines) {
            keyedLines.add(new Line(keyByProduct[(int) line.itemKey()], line.quantity(), line.unitPrice()));
        }
        return keyedLines;
    }

    private long findKey(Product product) {
        long key = replica.getState().getCatalog().findKey(product.sku());
        if (key == Catalog.UNKNOWN_ITEM) {
            throw new CommandException(
                    "store " + store + " has no item " + product.sku() + "; prepare the chain first");
        }
        return key;
    }
}
