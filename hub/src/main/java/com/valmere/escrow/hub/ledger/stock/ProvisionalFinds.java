package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.LaterFind;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.ProvisionalFind;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The finds that a restored shard evaluated while a store was replaying. Such a find is uncertain if operations that were
 * resynced after it would have changed its cancellation.
 */
public final class ProvisionalFinds {
    /** Bounds the memory. An item with more finds is uncertain. */
    private static final int MAX_ITEM_FIND_COUNT = 4_096;

    private final Sessions sessions;
    /** By item index, oldest first. */
    private final SortedMap<Integer, List<ProvisionalFind.Builder>> findsByItem = new TreeMap<>();

    public ProvisionalFinds(Sessions sessions) {
        this.sessions = sessions;
    }

    void addFind(Item item, LaterFind find, long decisionId, boolean isUncertain) {
        List<ProvisionalFind.Builder> finds = findsByItem.computeIfAbsent(item.getIndex(), _ -> new ArrayList<>());
        if (finds.size() == MAX_ITEM_FIND_COUNT) {
            markUncertain(item, finds.getLast());
            return;
        }
        finds.add(ProvisionalFind.newBuilder()
                .setItemIndex(item.getIndex())
                .setFind(find)
                .setDecisionId(decisionId)
                .setIsUncertain(isUncertain));
    }

    /** Adds the changes by a resynced report of {@code session} to the prior states of other stores' finds. */
    void addResyncedChange(Item item, Session session, long balanceChange, long unusedUnlocatedChange) {
        for (ProvisionalFind.Builder entry : findsByItem.getOrDefault(item.getIndex(), List.of())) {
            if (entry.getFind().getStore() != session.getStore()) {
                addToPriorState(item, entry, 0, balanceChange, unusedUnlocatedChange);
            }
        }
    }

    /** Runs {@code command}, and adds its changes of the results of {@code stateReader} to the prior states of all finds. */
    <T> T observeChange(
            Supplier<T> command, IntFunction<Item> itemByIndex, BiFunction<Item, Session, LaterFind> stateReader) {
        List<Runnable> updates = new ArrayList<>();
        findsByItem.forEach((itemIndex, finds) -> finds.forEach(entry -> {
            Item item = itemByIndex.apply(itemIndex);
            Session session = sessions.get(entry.getFind().getStore());
            LaterFind oldState = stateReader.apply(item, session);
            updates.add(() -> {
                LaterFind newState = stateReader.apply(item, session);
                addToPriorState(
                        item,
                        entry,
                        newState.getPriorRecord() - oldState.getPriorRecord(),
                        newState.getPriorBalance() - oldState.getPriorBalance(),
                        newState.getUnusedUnlocated() - oldState.getUnusedUnlocated());
            });
        }));
        T result = command.get();
        updates.forEach(Runnable::run);
        return result;
    }

    private void addToPriorState(
            Item item,
            ProvisionalFind.Builder entry,
            long recordChange,
            long balanceChange,
            long unusedUnlocatedChange) {
        LaterFind original = entry.getFind();
        entry.setFind(original.toBuilder()
                .setPriorRecord(Quantities.add(original.getPriorRecord(), recordChange))
                .setPriorBalance(Quantities.add(original.getPriorBalance(), balanceChange))
                .setUnusedUnlocated(Quantities.add(original.getUnusedUnlocated(), unusedUnlocatedChange)));
        if (FindRevisions.computeCancellation(entry.getFind()) != FindRevisions.computeCancellation(original)) {
            markUncertain(item, entry);
        }
    }

    private void markUncertain(Item item, ProvisionalFind.Builder entry) {
        if (!entry.getIsUncertain()) {
            entry.setIsUncertain(true);
            CountDecisionLog.sendUncertainty(item, sessions.get(entry.getFind().getStore()), entry.getDecisionId());
        }
    }

    /** Call at a count of a connected store. Its other finds remain while {@code isAnyStoreReplaying}. */
    void clearUncertainty(Item item, Session session, boolean isAnyStoreReplaying) {
        findsByItem.computeIfPresent(item.getIndex(), (_, finds) -> {
            finds.removeIf(entry -> entry.getFind().getStore() == session.getStore()
                    && (entry.getIsUncertain() || !isAnyStoreReplaying));
            return finds.isEmpty() ? null : finds;
        });
    }

    /** Call when a restore begins, unless a store still replays an earlier one. The finds of a backup precede all lost operations. */
    public void confirmFinds() {
        findsByItem.values().forEach(finds -> finds.removeIf(entry -> !entry.getIsUncertain()));
        findsByItem.values().removeIf(List::isEmpty);
    }

    /** See {@code ResyncView.uncertain_skus}. */
    public IntStream streamUncertainItemIndexes() {
        return findsByItem.values().stream()
                .flatMap(List::stream)
                .filter(ProvisionalFind.Builder::getIsUncertain)
                .mapToInt(ProvisionalFind.Builder::getItemIndex);
    }

    public void saveTo(LedgerImage.Builder image) {
        findsByItem.values().forEach(finds -> finds.forEach(image::addProvisionalFinds));
    }

    public void restoreFrom(LedgerImage image) {
        for (ProvisionalFind entry : image.getProvisionalFindsList()) {
            findsByItem
                    .computeIfAbsent(entry.getItemIndex(), _ -> new ArrayList<>())
                    .add(entry.toBuilder());
        }
    }
}
