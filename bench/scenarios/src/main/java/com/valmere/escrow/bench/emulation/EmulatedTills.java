package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.traffic.OperationSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The sales of an emulated store. A redemption is prefetched, and a sale that its slices do not cover waits for a borrow.
 * Confined to the store's event loop.
 */
final class EmulatedTills {
    private static final Identity UNUSED_IDENTITY = new Identity("", 0);
    private static final long PREFETCH_LEAD_MS = 1_000;

    /** @param generated {@code sale} with product indexes in place of its item keys */
    private record PendingSale(Operation.Sale generated, Operation.Sale sale, long startTimeMs) {}

    private final NodeContext context;
    private final OperationSource operations;
    private final SharedCatalog catalog;
    private final EmulatedSlices slices;
    private final Observations observations;
    private final Consumer<Operation.Sale> saleListener;
    private final List<PendingSale> waitingSales = new ArrayList<>();
    private final Deque<PendingSale> prefetchedSales = new ArrayDeque<>();

    /** @param saleListener gets each accepted sale */
    EmulatedTills(
            NodeContext context,
            OperationSource operations,
            SharedCatalog catalog,
            EmulatedSlices slices,
            Observations observations,
            Consumer<Operation.Sale> saleListener) {
        this.context = context;
        this.operations = operations;
        this.catalog = catalog;
        this.slices = slices;
        this.observations = observations;
        this.saleListener = saleListener;
    }

    void sellBaskets(int saleCount, boolean prefetches) {
        long nowMs = context.loop().getMonotonicTimeMs();
        for (int i = 0; i < saleCount; i++) {
            Operation.Sale generated = (Operation.Sale) operations.createOperation(0);
            Operation.Sale sale = catalog.resolveKeys(generated);
            if (prefetches && sale.redeemPoints() > 0) {
                slices.prefetchAccount(sale.accountKey());
                prefetchedSales.add(new PendingSale(generated, sale, nowMs + PREFETCH_LEAD_MS));
            } else {
                startSale(new PendingSale(generated, sale, nowMs));
            }
        }
    }

    void retryWaitingSales() {
        waitingSales.removeIf(this::decideSale);
    }

    void refuseSalesOfKey(long key) {
        refuseWaitingSales(pending -> pending.sale().accountKey() == key
                || pending.sale().lines().stream().anyMatch(line -> line.itemKey() == key));
    }

    /** Starts the prefetched sales that are due, and refuses the sales whose borrows have timed out. */
    void advanceWaitingSales() {
        long nowMs = context.loop().getMonotonicTimeMs();
        while (!prefetchedSales.isEmpty() && prefetchedSales.element().startTimeMs() <= nowMs) {
            startSale(prefetchedSales.remove());
        }
        if (!waitingSales.isEmpty()) {
            long timeoutMs = context.timeouts().borrowTimeoutMs();
            observations
                    .timedOutSaleCount()
                    .add(refuseWaitingSales(pending -> nowMs - pending.startTimeMs() >= timeoutMs));
        }
    }

    boolean hasWaitingSales() {
        return !waitingSales.isEmpty() || !prefetchedSales.isEmpty();
    }

    private void startSale(PendingSale pending) {
        if (!decideSale(pending)) {
            waitingSales.add(pending);
        }
    }

    /** Returns the number of refused sales. */
    private int refuseWaitingSales(Predicate<PendingSale> isRefused) {
        List<PendingSale> refusedSales = waitingSales.stream().filter(isRefused).toList();
        refusedSales.forEach(this::refuseSale);
        waitingSales.removeIf(isRefused);
        return refusedSales.size();
    }

    /** Returns false if the sale has to wait. */
    private boolean decideSale(PendingSale pending) {
        EmulatedSlices.Coverage coverage = slices.applySale(pending.sale());
        if (coverage == EmulatedSlices.Coverage.COVERED) {
            observations.acceptedSaleCount().increment();
            operations.recordSuccess(new TillRequest(UNUSED_IDENTITY, pending.generated(), null, null), null);
            saleListener.accept(pending.sale());
        } else if (coverage == EmulatedSlices.Coverage.SHORT) {
            refuseSale(pending);
        }
        return coverage != EmulatedSlices.Coverage.BORROWING;
    }

    private void refuseSale(PendingSale pending) {
        observations.refusedSaleCount().increment();
        operations.recordRefusal(pending.generated());
    }
}
