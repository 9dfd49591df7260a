package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.wire.PendingDirective;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The directives that one store has not acknowledged, in number order.
 *
 * <p>Consecutive entries of one kind share a directive, which stays open until the end of the command.
 */
final class DirectiveQueue {
    private static final int MAX_ENTRY_COUNT = 2_048;

    /** The latest unacknowledged recall of a key. */
    record Recall(long keptQuantity, long directiveNumber, long tick) {}

    private final LedgerClock clock;
    private final Runnable onDirectiveAdded;
    private final ArrayDeque<PendingDirective> pending = new ArrayDeque<>();
    private final Long2ObjectOpenHashMap<Recall> recalls = new Long2ObjectOpenHashMap<>(0);
    private long appliedNumber;
    private Directive.@Nullable Builder openDirective;
    private int openEntryCount;

    DirectiveQueue(LedgerClock clock, Runnable onDirectiveAdded) {
        this.clock = clock;
        this.onDirectiveAdded = onDirectiveAdded;
    }

    long getAppliedNumber() {
        return appliedNumber;
    }

    long getLastNumber() {
        return appliedNumber + pending.size() + (openDirective == null ? 0 : 1);
    }

    /** Returns the directives that earlier commands issued. */
    Collection<PendingDirective> getPending() {
        return pending;
    }

    @Nullable
    Recall findRecall(long key) {
        return recalls.get(key);
    }

    void addGrant(long key, long quantity) {
        addEntry(Directive.KindCase.GRANT).getGrantBuilder().addKeys(key).addQuantities(quantity);
    }

    void addRecall(long key, long keptQuantity) {
        addEntry(Directive.KindCase.RECALL).getRecallBuilder().addKeys(key).addQuantities(keptQuantity);
        recalls.put(key, new Recall(keptQuantity, getLastNumber(), clock.getTickCount()));
    }

    void addDenial(long key, long availableQuantity) {
        addEntry(Directive.KindCase.DENIAL).getDenialBuilder().addKeys(key).addQuantities(availableQuantity);
    }

    void addSoldOut(long key) {
        addEntry(Directive.KindCase.SOLD_OUT).getSoldOutBuilder().addKeys(key);
    }

    void addLiftSoldOut(long key) {
        addEntry(Directive.KindCase.LIFT_SOLD_OUT).getLiftSoldOutBuilder().addKeys(key);
    }

    /** Adds the items with indexes in {@code [firstIndex, endIndex)}. */
    void addCatalogPages(int firstIndex, int endIndex) {
        closeDirective();
        for (int index = firstIndex; index < endIndex; index += MAX_ENTRY_COUNT) {
            Directive.Builder directive = Directive.newBuilder()
                    .setCatalogPage(CatalogPage.newBuilder().setFirstIndex(index));
            enqueue(directive, Math.min(MAX_ENTRY_COUNT, endIndex - index));
            onDirectiveAdded.run();
        }
    }

    void add(Directive.Builder directive) {
        closeDirective();
        enqueue(directive, 0);
        onDirectiveAdded.run();
    }

    void closeDirective() {
        Directive.Builder directive = openDirective;
        if (directive != null) {
            openDirective = null;
            enqueue(directive, 0);
        }
    }

    /** Removes and returns the directives up to {@code number}, which the store has applied. */
    List<Directive> acknowledge(long number) {
        List<Directive> applied = new ArrayList<>();
        for (; appliedNumber < number; appliedNumber++) {
            Directive directive = pending.removeFirst().getDirective();
            applied.add(directive);
            for (long key : directive.getRecall().getKeysList()) {
                Recall recall = recalls.get(key);
                if (recall != null && recall.directiveNumber() <= number) {
                    recalls.remove(key);
                }
            }
        }
        return applied;
    }

    /** Removes and returns every pending directive. Their numbers are used again. */
    List<PendingDirective> cancelAll() {
        List<PendingDirective> cancelled = List.copyOf(pending);
        pending.clear();
        recalls.clear();
        return cancelled;
    }

    void restore(long restoredAppliedNumber, List<PendingDirective> directives) {
        appliedNumber = restoredAppliedNumber;
        pending.addAll(directives);
        for (PendingDirective directive : directives) {
            long number = directive.getDirective().getNumber();
            KeyQuantities recall = directive.getDirective().getRecall();
            for (int i = 0; i < recall.getKeysCount(); i++) {
                recalls.put(recall.getKeys(i), new Recall(recall.getQuantities(i), number, directive.getTick()));
            }
        }
    }

    private Directive.Builder addEntry(Directive.KindCase kind) {
        Directive.Builder directive = openDirective;
        if (directive == null || directive.getKindCase() != kind || openEntryCount == MAX_ENTRY_COUNT) {
            closeDirective();
            directive = Directive.newBuilder();
            openDirective = directive;
            openEntryCount = 0;
            onDirectiveAdded.run();
        }
        openEntryCount++;
        return directive;
    }

    private void enqueue(Directive.Builder directive, int catalogPageSize) {
        pending.addLast(PendingDirective.newBuilder()
                .setDirective(directive.setNumber(getLastNumber() + 1))
                .setCatalogPageSize(catalogPageSize)
                .setLedgerIndex(clock.getLedgerIndex())
                .setTick(clock.getTickCount())
                .build());
    }
}
