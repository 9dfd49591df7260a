package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.wire.PendingDirective;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.RecordCorrections;
import com.valmere.escrow.protocol.wire.ShortageCause;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The directives that one store has not acknowledged, in number order.
 *
 * <p>Entries of one kind share a directive, which stays open until the end of the command. While {@code mustKeepOrder} is
 * true, only consecutive entries do.
 */
public final class DirectiveQueue {
    public static final int MAX_ENTRY_COUNT = 2_048;

    /** A parsed directive has a long for each varint, in lists with spare capacity. */
    private static final int PARSED_SIZE_FACTOR = 4;

    /** The latest unacknowledged recall or demotion of a key. */
    public record Recall(long keptQuantity, long directiveNumber, long tick) {}

    interface Listener {
        /** Runs for each recall and demotion, and for the first entry of any other directive that lists keys. */
        void handleEntry(boolean lowersSlice);

        /** Runs when {@link DirectiveQueue#hasRecallOrDemotion} may have changed for {@code key}. */
        void handleRecallChange(long key, boolean isRecalled);

        /** Runs for a directive that takes no entries, such as a catalog page or a decision. */
        void handleStandaloneDirective();

        /** Runs for each change of {@link DirectiveQueue#getSizeBytes()}. */
        void handleSizeChange(long changeBytes);
    }

    private static final class OpenDirective {
        final Directive.Builder builder = Directive.newBuilder();
        int entryCount;
    }

    private final LedgerClock clock;
    private final BooleanSupplier mustKeepOrder;
    private final Listener listener;
    private final ArrayDeque<PendingDirective> pending = new ArrayDeque<>();
    private final List<OpenDirective> openDirectives = new ArrayList<>();
    private final Long2ObjectOpenHashMap<Recall> recalls = new Long2ObjectOpenHashMap<>(0);
    private final Long2ObjectOpenHashMap<Recall> demotions = new Long2ObjectOpenHashMap<>(0);
    private final PendingBlocks blocks = new PendingBlocks();
    private long appliedNumber;
    private long awaitedNumber;
    private long sizeBytes;

    DirectiveQueue(LedgerClock clock, BooleanSupplier mustKeepOrder, Listener listener) {
        this.clock = clock;
        this.mustKeepOrder = mustKeepOrder;
        this.listener = listener;
    }

    public long getAppliedNumber() {
        return appliedNumber;
    }

    /** Returns the last directive whose acknowledgement something waits for. No command reads it. */
    public long getAwaitedNumber() {
        return awaitedNumber;
    }

    void awaitAll() {
        awaitedNumber = getLastNumber();
    }

    public long getLastNumber() {
        return appliedNumber + pending.size() + openDirectives.size();
    }

    /** Returns the directives that earlier commands issued. */
    public Collection<PendingDirective> getPending() {
        return pending;
    }

    /** Returns whether a matching directive from {@code ledgerIndex} or before is unacknowledged. */
    boolean hasPendingThrough(long ledgerIndex, Predicate<Directive> filter) {
        for (PendingDirective candidate : pending) {
            if (filter.test(candidate.getDirective())) {
                return candidate.getLedgerIndex() <= ledgerIndex;
            }
        }
        return false;
    }

    /** Returns whether directive {@code number} of time {@code issuedAtMs} is neither acknowledged nor pending. */
    boolean lacksDirective(long number, long issuedAtMs) {
        return number > appliedNumber
                && pending.stream()
                        .noneMatch(candidate -> candidate.getDirective().getNumber() == number
                                && candidate.getIssuedAtMs() == issuedAtMs);
    }

    /** The report that acknowledges a decision also covers the position of its outcome. */
    public boolean hasPendingAcceptance() {
        return pending.stream()
                .map(PendingDirective::getDirective)
                .anyMatch(directive -> directive.hasDecision()
                        && directive.getDecision().getResult() == Decision.Result.RESULT_ACCEPTED);
    }

    /** Returns whether a fence sends {@code directive} again, and does not cancel it. */
    public static boolean survivesFence(Directive directive) {
        return survivesReset(directive) || directive.hasRecordCorrections() || directive.hasAdjustedItems();
    }

    /** Returns whether {@code directive} is sent again to a store that has restarted in a new generation. */
    public static boolean survivesRebuild(Directive directive) {
        return directive.hasDecision()
                || directive.hasStockRows()
                || directive.hasCompensations()
                || directive.hasBlockBalances()
                || directive.hasUnblockBalances();
    }

    /** Returns whether {@code directive} is sent again after a restore, although the store may have applied it. */
    public static boolean survivesReset(Directive directive) {
        return survivesRebuild(directive) || directive.hasStockRecords();
    }

    public static List<Long> getBlockedKeys(Directive directive) {
        return (directive.hasBlock() ? directive.getBlock() : directive.getBlockedItems()).getKeysList();
    }

    /** Returns an estimate of the memory of the pending directives. */
    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the part of {@link #getSizeBytes()} that acknowledging directive {@code number}, and maybe a fence, would free. */
    long getFreedSizeBytes(long number, boolean isFence) {
        return pending.stream()
                .map(PendingDirective::getDirective)
                .filter(directive -> directive.getNumber() <= number || (isFence && !survivesFence(directive)))
                .mapToLong(DirectiveQueue::estimateSizeBytes)
                .sum();
    }

    private static long estimateSizeBytes(Directive directive) {
        return StoreQuotas.DIRECTIVE_SIZE_BYTES + (long) PARSED_SIZE_FACTOR * directive.getSerializedSize();
    }

    private void addSize(long changeBytes) {
        sizeBytes += changeBytes;
        listener.handleSizeChange(changeBytes);
    }

    public @Nullable Recall findRecall(long key) {
        return recalls.get(key);
    }

    public @Nullable Recall findDemotion(long key) {
        return demotions.get(key);
    }

    public Optional<Directive> findPendingBlock() {
        return blocks.createDirective(getLastNumber());
    }

    public boolean hasPendingBlock() {
        return !blocks.isEmpty();
    }

    public long[] listPendingBalanceBlocks() {
        return blocks.listBalanceKeys();
    }

    public boolean hasRecallOrDemotion(long key) {
        return recalls.containsKey(key) || demotions.containsKey(key);
    }

    /** Passes each key that has a recall or a demotion, some twice. */
    void forEachRecalledKey(LongConsumer consumer) {
        recalls.keySet().forEach(consumer);
        demotions.keySet().forEach(consumer);
    }

    public boolean hasRoutineRecallOrDemotion(long key) {
        return isRoutine(recalls.get(key)) || isRoutine(demotions.get(key));
    }

    private boolean isRoutine(@Nullable Recall recall) {
        return recall != null && recall.directiveNumber() > awaitedNumber;
    }

    public void addGrant(long key, long quantity) {
        addEntry(Directive.KindCase.GRANT).getGrantBuilder().addKeys(key).addQuantities(quantity);
    }

    public void addStandbyGrant(long key, long quantity) {
        addEntry(Directive.KindCase.STANDBY_GRANT)
                .getStandbyGrantBuilder()
                .addKeys(key)
                .addQuantities(quantity);
    }

    public void addPromotion(long key, long quantity) {
        addEntry(Directive.KindCase.PROMOTION)
                .getPromotionBuilder()
                .addKeys(key)
                .addQuantities(quantity);
    }

    /**
     * @param maxRelease the most that the store releases, or empty for no limit
     * @param mergedPosition the value of {@code Directive.merged_position}, or empty below version 3
     */
    public void addRecall(long key, long keptQuantity, OptionalLong maxRelease, OptionalLong mergedPosition) {
        Directive.Builder directive = addEntry(Directive.KindCase.RECALL);
        mergedPosition.ifPresent(directive::setMergedPosition);
        maxRelease.ifPresent(directive::addMaxItemReleases);
        directive.getRecallBuilder().addKeys(key).addQuantities(keptQuantity);
        recalls.put(key, new Recall(keptQuantity, directive.getNumber(), clock.getTickCount()));
        listener.handleRecallChange(key, true);
        listener.handleEntry(true);
    }

    public void addDemotion(long key, long keptQuantity) {
        Directive.Builder directive = addEntry(Directive.KindCase.DEMOTION);
        directive.getDemotionBuilder().addKeys(key).addQuantities(keptQuantity);
        demotions.put(key, new Recall(keptQuantity, directive.getNumber(), clock.getTickCount()));
        listener.handleRecallChange(key, true);
        listener.handleEntry(true);
    }

    public void addDenial(
            long key, long availableQuantity, long balance, ShortageCause cause, OptionalLong mergedPosition) {
        Directive.Builder directive =
                addEntry(open -> open.hasDenial() && open.getCause() == cause).setCause(cause);
        mergedPosition.ifPresent(directive::setMergedPosition);
        directive.getDenialBuilder().addKeys(key).addQuantities(availableQuantity);
        if (cause != ShortageCause.SHORTAGE_CAUSE_UNSPECIFIED) {
            directive.addDenialBalances(balance);
        }
    }

    public void addSoldOut(long key, ShortageCause cause, OptionalLong mergedPosition) {
        Directive.Builder directive =
                addEntry(open -> open.hasSoldOut() && open.getCause() == cause).setCause(cause);
        mergedPosition.ifPresent(directive::setMergedPosition);
        directive.getSoldOutBuilder().addKeys(key);
    }

    public void addLiftSoldOut(long key) {
        addEntry(Directive.KindCase.LIFT_SOLD_OUT).getLiftSoldOutBuilder().addKeys(key);
    }

    public RecordCorrections.Builder addRecordCorrection(long key, long position, long stockChange, long foundChange) {
        return addCorrectionEntry(position)
                .addKeys(key)
                .addStockChanges(stockChange)
                .addFoundChanges(foundChange);
    }

    private RecordCorrections.Builder addCorrectionEntry(long position) {
        return addEntry(open -> open.hasRecordCorrections()
                        && open.getRecordCorrectionsOrBuilder().getPosition() == position)
                .getRecordCorrectionsBuilder()
                .setPosition(position);
    }

    /** Adds the items with indexes in {@code [firstIndex, endIndex)}. */
    public void addCatalogPages(int firstIndex, int endIndex) {
        closeDirectives();
        for (int index = firstIndex; index < endIndex; index += MAX_ENTRY_COUNT) {
            add(
                    Directive.newBuilder()
                            .setCatalogPage(CatalogPage.newBuilder().setFirstIndex(index)),
                    PendingDirective.newBuilder().setCatalogPageSize(Math.min(MAX_ENTRY_COUNT, endIndex - index)));
        }
    }

    /** Adds the found limits of the items with indexes in {@code [firstIndex, endIndex)}. */
    public void addFoundLimitPages(int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index += MAX_ENTRY_COUNT) {
            Directive.Builder directive = Directive.newBuilder();
            directive.getFoundLimitsBuilder().setFirstIndex(index);
            add(
                    directive,
                    PendingDirective.newBuilder().setFoundLimitCount(Math.min(MAX_ENTRY_COUNT, endIndex - index)));
        }
    }

    public void add(Directive.Builder directive) {
        add(directive, PendingDirective.newBuilder());
    }

    void closeDirectives() {
        openDirectives.forEach(open -> enqueue(open.builder, PendingDirective.newBuilder()));
        openDirectives.clear();
    }

    /** Removes and returns the directives up to {@code number}, which the store has applied. */
    public List<Directive> acknowledge(long number) {
        List<Directive> applied = new ArrayList<>();
        for (; appliedNumber < number; appliedNumber++) {
            Directive directive = pending.removeFirst().getDirective();
            if (directive.getNumber() != appliedNumber + 1) {
                throw new IllegalStateException("directive " + directive.getNumber() + " follows " + appliedNumber);
            }
            applied.add(directive);
            addSize(-estimateSizeBytes(directive));
            removeAcknowledged(recalls, directive.getRecall(), number);
            removeAcknowledged(demotions, directive.getDemotion(), number);
        }
        blocks.removeThrough(number);
        return applied;
    }

    /** Removes and returns every pending directive. Their numbers are used again. */
    public List<PendingDirective> cancelAll() {
        closeDirectives();
        List<PendingDirective> cancelled = List.copyOf(pending);
        pending.clear();
        addSize(-sizeBytes);
        blocks.removeThrough(Long.MAX_VALUE);
        awaitAll();
        forEachRecalledKey(key -> listener.handleRecallChange(key, false));
        recalls.clear();
        demotions.clear();
        return cancelled;
    }

    /** Removes and returns the pending directives. The next one follows {@code newAppliedNumber}. */
    public List<Directive> restartAfter(long newAppliedNumber) {
        List<Directive> cancelled =
                cancelAll().stream().map(PendingDirective::getDirective).toList();
        restore(newAppliedNumber, List.of());
        return cancelled;
    }

    void restore(long restoredAppliedNumber, List<PendingDirective> directives) {
        appliedNumber = restoredAppliedNumber;
        pending.addAll(directives);
        awaitAll();
        for (PendingDirective directive : directives) {
            blocks.addDirective(directive.getDirective());
            addSize(estimateSizeBytes(directive.getDirective()));
            restoreRecalls(recalls, directive.getDirective().getRecall(), directive);
            restoreRecalls(demotions, directive.getDirective().getDemotion(), directive);
        }
    }

    private void removeAcknowledged(Long2ObjectMap<Recall> recallByKey, KeyQuantities entries, long number) {
        for (int i = 0; i < entries.getKeysCount(); i++) {
            Recall recall = recallByKey.get(entries.getKeys(i));
            if (recall != null && recall.directiveNumber() <= number) {
                recallByKey.remove(entries.getKeys(i));
                listener.handleRecallChange(entries.getKeys(i), hasRecallOrDemotion(entries.getKeys(i)));
            }
        }
    }

    private void restoreRecalls(Long2ObjectMap<Recall> recallByKey, KeyQuantities entries, PendingDirective directive) {
        long number = directive.getDirective().getNumber();
        for (int i = 0; i < entries.getKeysCount(); i++) {
            recallByKey.put(entries.getKeys(i), new Recall(entries.getQuantities(i), number, directive.getTick()));
            listener.handleRecallChange(entries.getKeys(i), true);
        }
    }

    private Directive.Builder addEntry(Directive.KindCase kind) {
        return addEntry(open -> open.getKindCase() == kind);
    }

    /** Returns the open directive that takes one more entry. */
    public Directive.Builder addEntry(Predicate<Directive.Builder> acceptsEntry) {
        int firstIndex = mustKeepOrder.getAsBoolean() ? Math.max(0, openDirectives.size() - 1) : 0;
        for (int index = openDirectives.size() - 1; index >= firstIndex; index--) {
            OpenDirective open = openDirectives.get(index);
            if (open.entryCount < MAX_ENTRY_COUNT && acceptsEntry.test(open.builder)) {
                open.entryCount++;
                return open.builder;
            }
        }
        OpenDirective open = new OpenDirective();
        open.entryCount = 1;
        openDirectives.add(open);
        listener.handleEntry(false);
        return open.builder.setNumber(getLastNumber());
    }

    private void add(Directive.Builder directive, PendingDirective.Builder envelope) {
        closeDirectives();
        enqueue(directive.setNumber(getLastNumber() + 1), envelope);
        listener.handleStandaloneDirective();
    }

    private void enqueue(Directive.Builder directive, PendingDirective.Builder envelope) {
        pending.addLast(envelope.setDirective(directive)
                .setLedgerIndex(clock.getLedgerIndex())
                .setTick(clock.getTickCount())
                .setIssuedAtMs(clock.getWallTimeMs())
                .build());
        blocks.addDirective(pending.getLast().getDirective());
        addSize(estimateSizeBytes(pending.getLast().getDirective()));
    }
}
