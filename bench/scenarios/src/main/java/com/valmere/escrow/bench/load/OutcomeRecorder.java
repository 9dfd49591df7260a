package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.check.StockEvents.ShortLine;
import com.valmere.escrow.bench.load.Measurements.Counter;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.OperationSource;
import com.valmere.escrow.traffic.Product;
import java.util.List;

/** Checks each outcome that one till group receives, and adds it to the result of the group's thread. */
final class OutcomeRecorder {
    private final Window window;
    private final List<Product> products;
    private final int store;
    private final OperationSource source;
    private final LoadResult result;
    private final Measurements measurements;
    private long lastAnswerNs;

    OutcomeRecorder(Load load, int store, OperationSource source, LoadResult result) {
        this.window = load.window();
        this.products = load.traffic().getProducts();
        this.store = store;
        this.source = source;
        this.result = result;
        this.measurements = result.measurements();
        this.lastAnswerNs = window.measuredFromNs();
    }

    void recordOutcome(TillRequest request, Outcome outcome, long intendedNs, long sentNs, long answeredNs) {
        boolean isMeasured = window.isMeasured(intendedNs);
        if (outcome.isAccepted()) {
            result.acknowledgements().addOperation(store, outcome.getPosition(), request, products);
            source.recordSuccess(request, outcome.getCode());
            recordStockChanges(request.operation(), intendedNs, answeredNs);
        } else {
            source.recordRefusal(request.operation());
            recordRefusal(request, outcome, isMeasured, answeredNs);
        }
        if (!(request.operation() instanceof Operation.Sale sale)) {
            return;
        }
        measurements.series().recordSale(outcome, intendedNs, sentNs, answeredNs);
        if (window.isMeasured(answeredNs)) {
            measurements.add(Counter.SALES_ANSWERED_IN_WINDOW, 1);
        }
        if (isMeasured) {
            measureSale(sale, outcome, answeredNs - intendedNs);
            measurements.recordLatency(Latency.GAP_BETWEEN_ANSWERS, answeredNs - lastAnswerNs);
            lastAnswerNs = answeredNs;
        }
    }

    void recordReplay(Outcome first, Outcome replay) {
        measurements.add(Counter.REPLAYS, 1);
        replay.checkReplayOf(first, store, result.errors());
    }

    private void measureSale(Operation.Sale sale, Outcome outcome, long latencyNs) {
        measurements.add(Counter.LINES, sale.lines().size());
        measurements.add(Counter.REFUSED_SALES, outcome.isAccepted() ? 0 : 1);
        measurements.recordLatency(Latency.SALE, latencyNs);
        if (outcome.hasWaitedForBorrow()) {
            measurements.recordLatency(Latency.SALE_WITH_BORROW, latencyNs);
        } else {
            measurements.recordLatency(Latency.SALE_WITHOUT_BORROW, latencyNs);
        }
        if (outcome.isPartitioned()) {
            measurements.recordLatency(Latency.SALE_WHILE_PARTITIONED, latencyNs);
        } else if (outcome.getMode().equals(Mode.RECOVERY.getApiName())) {
            measurements.recordLatency(Latency.SALE_IN_RECOVERY, latencyNs);
        }
    }

    /** Dates a debit at its request and a credit at its response, which gives a lower bound of the remaining stock. */
    private void recordStockChanges(Operation operation, long sentNs, long answeredNs) {
        switch (operation) {
            case Operation.Sale sale -> recordLines(sale.lines(), -1, true, sentNs);
            case Operation.VoidSale voidSale ->
                recordLines(source.takeVoidedSale(voidSale).lines(), 1, true, answeredNs);
            case Operation.Return goods -> recordLines(goods.lines(), goods.restock() ? 1 : 0, false, answeredNs);
            case Operation.Delivery delivery -> recordLines(delivery.lines(), 1, false, answeredNs);
            case Operation.WriteOff writeOff -> recordLines(writeOff.lines(), -1, false, sentNs);
            case Operation.AccountSignup _,
                    Operation.GiftCardIssue _,
                    Operation.SupplierCharge _,
                    Operation.ItemBlock _,
                    BalanceOperation _ -> {}
            case Operation.Count _ -> throw new IllegalArgumentException("the generated traffic has no counts");
        }
    }

    private void recordLines(List<Line> lines, int sign, boolean changesSold, long timeNs) {
        for (Line line : lines) {
            int product = (int) line.itemKey();
            long change = sign * line.quantity();
            result.acknowledgements().totals().add(product, change, changesSold ? -change : 0);
            if (products.get(product).isScarce()) {
                result.stockEvents().addChange(timeNs, product, change);
            }
        }
    }

    private void recordRefusal(TillRequest request, Outcome outcome, boolean isMeasured, long answeredNs) {
        boolean isExpected = switch (request.operation()) {
            case Operation.Sale sale -> recordSaleRefusal(sale, outcome, isMeasured, answeredNs);
            case Operation.WriteOff _ -> "insufficient_stock".equals(outcome.getCode());
            case Operation.AccountSignup _ ->
                isBlockedByPartition(outcome) || "already_exists".equals(outcome.getCode());
            case Operation.GiftCardIssue _ -> isBlockedByPartition(outcome);
            case Operation.VoidSale _,
                    Operation.Return _,
                    Operation.Delivery _,
                    Operation.Count _,
                    Operation.SupplierCharge _,
                    Operation.ItemBlock _,
                    BalanceOperation _ -> false;
        };
        if (!isExpected) {
            result.errors().add("store " + store + " refused " + request.identity() + " with " + outcome.body());
        }
    }

    /** Returns whether a store may refuse a valid sale for this reason. */
    private boolean recordSaleRefusal(Operation.Sale sale, Outcome outcome, boolean isMeasured, long answeredNs) {
        if (!"insufficient_stock".equals(outcome.getCode())) {
            boolean lacksPoints = "insufficient_points".equals(outcome.getCode());
            boolean isExhausted =
                    lacksPoints && outcome.body().path("cause").asString("").equals("exhausted");
            measurements.add(
                    isExhausted ? Counter.EXHAUSTED_POINTS_REFUSALS : Counter.FALSE_BALANCE_REFUSALS,
                    isMeasured ? 1 : 0);
            return (lacksPoints && sale.redeemPoints() > 0)
                    || ("insufficient_funds".equals(outcome.getCode())
                            && !sale.giftCards().isEmpty());
        }
        List<ShortLine> shortLines = outcome.parseShortLines(sale, products);
        if (isMeasured && !shortLines.isEmpty()) {
            result.stockEvents().addRefusal(answeredNs, shortLines);
        }
        return !shortLines.isEmpty();
    }

    private static boolean isBlockedByPartition(Outcome outcome) {
        return "blocked_while_partitioned".equals(outcome.getCode());
    }
}
