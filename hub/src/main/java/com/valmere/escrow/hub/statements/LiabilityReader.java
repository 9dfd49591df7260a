package com.valmere.escrow.hub.statements;

import com.valmere.escrow.hub.audit.LedgerCapture;
import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LiabilitySums;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import java.math.BigInteger;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sums the balances of this node's shard from a frozen view, on a background thread. All reads of an interval share one view,
 * which bounds the ledger thread's work. Confined to the archive's event loop.
 */
public final class LiabilityReader {
    private static final long MIN_CAPTURE_INTERVAL_MS = 500;
    private static final long CATCH_UP_TIMEOUT_MS = 2_000;

    private record Capture(long ledgerIndex, LiabilitySums sums) {}

    /** A sum of non-negative longs that does not overflow. */
    private static final class Sum {
        private BigInteger carried = BigInteger.ZERO;
        private long rest;

        void addValue(long value) {
            if (rest + value < 0) {
                carried = carried.add(BigInteger.valueOf(rest));
                rest = 0;
            }
            rest += value;
        }

        String formatValue() {
            return carried.add(BigInteger.valueOf(rest)).toString();
        }
    }

    private static final class PartSums {
        private final Sum balance = new Sum();
        private final Sum debt = new Sum();
        private final Sum parked = new Sum();
        private long count;

        void addBalance(long value, boolean isParked) {
            count += isParked ? 0 : 1;
            (isParked ? parked : balance).addValue(Math.max(0, value));
            debt.addValue(Math.max(0, -value));
        }

        LiabilitySums.Part.Builder toPart() {
            return LiabilitySums.Part.newBuilder()
                    .setCount(count)
                    .setBalance(balance.formatValue())
                    .setDebt(debt.formatValue())
                    .setParked(parked.formatValue());
        }
    }

    private final NodeContext context;
    private final LedgerClient ledger;
    private final LedgerCapture views;

    /** The capture that has not started yet, if a read waits for one. */
    private @Nullable CompletableFuture<Capture> nextCapture;

    private long nextCaptureTimeMs;

    public LiabilityReader(NodeContext context, LedgerClient ledger, LedgerCapture views) {
        this.context = context;
        this.ledger = ledger;
        this.views = views;
        this.nextCaptureTimeMs = context.loop().getMonotonicTimeMs();
    }

    public CompletableFuture<LiabilitySums> readSums(boolean allowsStale) {
        // Only the ledger index of this query's result is needed.
        LedgerQuery query = LedgerQuery.newBuilder().setGetBalance(0).build();
        return ledger.query(context.id().group(), query, allowsStale)
                .thenCompose(result -> readSumsSince(
                        result.getLedgerIndex(), context.loop().getMonotonicTimeMs() + CATCH_UP_TIMEOUT_MS));
    }

    private CompletableFuture<LiabilitySums> readSumsSince(long minLedgerIndex, long deadlineMs) {
        return requestCapture().thenCompose(capture -> {
            if (capture.ledgerIndex() >= minLedgerIndex) {
                return CompletableFuture.completedFuture(capture.sums());
            }
            if (context.loop().getMonotonicTimeMs() >= deadlineMs) {
                throw new UnavailableException(context.id() + " has not applied ledger index " + minLedgerIndex);
            }
            return readSumsSince(minLedgerIndex, deadlineMs);
        });
    }

    private CompletableFuture<Capture> requestCapture() {
        if (nextCapture == null) {
            long delayMs = Math.max(0, nextCaptureTimeMs - context.loop().getMonotonicTimeMs());
            nextCapture = Futures.createTimer(context.loop(), delayMs).thenCompose(_ -> captureSums());
        }
        return nextCapture;
    }

    private CompletableFuture<Capture> captureSums() {
        nextCapture = null;
        nextCaptureTimeMs = context.loop().getMonotonicTimeMs() + MIN_CAPTURE_INTERVAL_MS;
        return views.captureView()
                .thenCompose(view -> context.loop()
                        .runInBackground(() -> sumBalances(view))
                        .whenComplete((_, _) -> views.closeView(view)));
    }

    private static Capture sumBalances(LedgerView view) {
        PartSums points = new PartSums();
        PartSums giftCards = new PartSums();
        view.forEachLiability(
                (key, balance, isParked) -> (Keys.isGiftCard(key) ? giftCards : points).addBalance(balance, isParked));
        return new Capture(
                view.getLedgerIndex(),
                LiabilitySums.newBuilder()
                        .setPoints(points.toPart())
                        .setGiftCards(giftCards.toPart())
                        .build());
    }
}
