package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.ShortageCauses;
import com.valmere.escrow.runtime.Metrics;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.statistics.BasketSample;
import com.valmere.escrow.store.wire.Outcome;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;

/** Counts the outcomes that this node has answered as the leader. */
public final class StoreMetrics {
    private final Map<OperationType, LongConsumer> acceptedCounters = new EnumMap<>(OperationType.class);
    private final Map<OperationType, LongConsumer> refusedCounters = new EnumMap<>(OperationType.class);
    private final List<LongConsumer> refusedSaleCounters;
    private final BasketSample basketSample;
    private final LongConsumer replayCounter;
    private final DoubleConsumer borrowWaitHistogram;

    public StoreMetrics(Metrics metrics, BasketSample basketSample) {
        this.basketSample = basketSample;
        this.refusedSaleCounters = ShortageCauses.ALL.stream()
                .map(cause -> metrics.createCounter(
                        "escrow_store_refused_sales_total",
                        "Sales that lacked stock, points or funds.",
                        "cause",
                        ShortageCauses.getApiName(cause)))
                .toList();
        for (OperationType type : OperationType.values()) {
            acceptedCounters.put(type, createOutcomeCounter(metrics, type, "accepted"));
            refusedCounters.put(type, createOutcomeCounter(metrics, type, "refused"));
        }
        this.replayCounter =
                metrics.createCounter("escrow_store_replays_total", "Repeated requests that got their first outcome.");
        this.borrowWaitHistogram = metrics.createDurationHistogram(
                "escrow_store_borrow_wait_seconds", "The wait of each write that needed a borrow.");
    }

    void countOutcome(Result.Recorded recorded) {
        Outcome outcome = recorded.record().getOutcome();
        Map<OperationType, LongConsumer> counters = outcome.hasRefusal() ? refusedCounters : acceptedCounters;
        LongConsumer counter =
                recorded.isReplayed() ? replayCounter : counters.get(RequestCodec.getType(outcome.getRequest()));
        Objects.requireNonNull(counter).accept(1);
        if (outcome.getRefusal().getShortagesCount() > 0
                && !recorded.isReplayed()
                && RequestCodec.getType(outcome.getRequest()) == OperationType.SALE) {
            refusedSaleCounters
                    .get(outcome.getRefusal().getShortages(0).getCauseValue())
                    .accept(1);
        }
    }

    BasketSample getBasketSample() {
        return basketSample;
    }

    void recordBorrowWait(long waitMs) {
        borrowWaitHistogram.accept(waitMs / 1e3);
    }

    private static LongConsumer createOutcomeCounter(Metrics metrics, OperationType type, String result) {
        return metrics.createCounter(
                "escrow_store_operations_total", "Recorded outcomes.", "type", type.getApiName(), "result", result);
    }
}
