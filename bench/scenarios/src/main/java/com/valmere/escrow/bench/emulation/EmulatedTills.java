package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.traffic.OperationSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The sales of an emulated store. A sale that its slices do not cover waits for a borrow. Confined to the store's event loop. */
final class EmulatedTills {
    private static final Identity UNUSED_IDENTITY = new Identity("", 0);

    /** @param generated {@code sale} with product indexes in place of its item keys */
    private record PendingSale(Operation.Sale generated, Operation.Sale sale, long deadlineMs) {}

    private final NodeContext context;
    private final OperationSource operations;
    private final SharedCatalog catalog;
    private final EmulatedSlices slices;
    private final Observations observations;
    private final Consumer<Operation.Sale> saleListener;
    private final List<PendingSale> waitingSales = new ArrayList<>();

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

    void sellBaskets(int saleCount) {
        long deadlineMs =
                context.loop().getMonotonicTimeMs() + context.timeouts().borrowTimeoutMs();
        for (int i = 0; i < saleCount; i++) {
            Operation.Sale generated = (Operation.Sale) operations.createOperation(0);
            PendingSale pending = new PendingSale(generated, catalog.resolveKeys(generated), deadlineMs);
            if (!decideSale(pending)) {
                waitingSales.add(pending);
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

    void refuseOverdueSales() {
        long nowMs = context.loop().getMonotonicTimeMs();
        observations.timedOutSaleCount().add(refuseWaitingSales(pending -> nowMs >= pending.deadlineMs()));
    }

    boolean hasWaitingSales() {
        return !waitingSales.isEmpty();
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
