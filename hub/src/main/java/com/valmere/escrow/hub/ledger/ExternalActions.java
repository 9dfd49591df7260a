package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.records.RecordFile;
import com.valmere.escrow.hub.records.RecordList;
import com.valmere.escrow.hub.records.RecordTable;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.hub.wire.UpdateAction;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated outbox. Every action is in the record file, and an open one also in memory, where its state changes.
 * An action is open from when its {@link ActionBacklog} has room, until it is done and no open action of its page is
 * pending; the page is then written again.
 */
final class ExternalActions {
    private final RecordIds ids;
    private final Sessions sessions;
    private final LedgerClock clock;
    private final RecordList<ExternalAction> actions;
    private final RecordTable<Tick> chargedPositions;
    private final Long2ObjectSortedMap<ExternalAction> openActions = new Long2ObjectAVLTreeMap<>();
    private final Long2ObjectSortedMap<ExternalAction> pendingActions = new Long2ObjectAVLTreeMap<>();
    private final ActionBacklog chargeBacklog = new ActionBacklog();
    private final ActionBacklog noticeBacklog = new ActionBacklog();
    private int inDoubtCount;
    private int unresolvedFailureCount;

    ExternalActions(RecordFile file, RecordIds ids, Sessions sessions, LedgerClock clock) {
        this.sessions = sessions;
        this.ids = ids;
        this.clock = clock;
        this.actions = new RecordList<>(file, "actions", ExternalAction.parser());
        this.chargedPositions = new RecordTable<>(file, "charges", Tick.parser());
    }

    /** Returns a live view of the open pending actions, by id. */
    Long2ObjectSortedMap<ExternalAction> getPendingActions() {
        return pendingActions;
    }

    int getPendingCount() {
        return Math.clamp(
                pendingActions.size() + chargeBacklog.unloadedCount + noticeBacklog.unloadedCount,
                0,
                Integer.MAX_VALUE);
    }

    int getInDoubtCount() {
        return inDoubtCount;
    }

    int getUnresolvedFailureCount() {
        return unresolvedFailureCount;
    }

    /** Returns whether {@code store} has handed over its supplier charge at {@code position}. */
    boolean hasCharge(int store, long position) {
        return chargedPositions.find(store + "/" + position) != null;
    }

    @Nullable
    ExternalAction findAction(long id) {
        ExternalAction open = openActions.get(id);
        return open != null
                ? open
                : actions.readRange(ids.getIndexAfter(id - 1), 1).stream()
                        .filter(action -> action.getId() == id)
                        .findAny()
                        .orElse(null);
    }

    /** Returns up to {@code limit} actions that follow {@code afterId}, only those in {@code state} if it is given. */
    List<ExternalAction> listActions(long afterId, @Nullable State state, int limit) {
        // Memory has every action in this state before scanIndex.
        long scanIndex = state == null || state == State.STATE_DONE
                ? 0
                : state == State.STATE_PENDING ? getFirstUnloadedIndex() : actions.getSize();
        List<ExternalAction> found = new ArrayList<>(openActions.tailMap(afterId).values().stream()
                .takeWhile(action -> action.getId() < ids.getId(scanIndex))
                .filter(action -> action.getId() > afterId && getState(action) == state)
                .limit(limit)
                .toList());
        for (long index = Math.max(scanIndex, ids.getIndexAfter(afterId));
                index < actions.getSize() && found.size() < limit; ) {
            int count = Math.max(limit - found.size(), RecordList.PAGE_SIZE);
            actions.readRange(index, count).stream()
                    .map(action -> openActions.getOrDefault(action.getId(), action))
                    .filter(action -> state == null || getState(action) == state)
                    .limit(limit - found.size())
                    .forEach(found::add);
            index += count;
        }
        return found;
    }

    void addAction(ExternalAction.Builder builder) {
        ExternalAction action = builder.setId(ids.getId(actions.getSize()))
                .setRecordedAtMs(clock.getWallTimeMs())
                .build();
        ActionBacklog backlog = getBacklog(action);
        if (backlog.isFull() || backlog.unloadedCount > 0) {
            backlog.addUnloaded(actions.getSize());
        } else {
            putOpenAction(action);
        }
        actions.add(action);
        chargeStore(action, 1);
        if (action.hasSupplierCharge()) {
            chargedPositions.put(
                    action.getStore() + "/" + action.getSupplierCharge().getPosition(), Tick.getDefaultInstance());
        }
    }

    CommandResult.Builder updateAction(UpdateAction update) {
        ExternalAction action = findAction(update.getId());
        if (action == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        if (action.getRevision() != update.getExpectedRevision()) {
            return Results.ofConflict("action " + update.getId() + " is at revision " + action.getRevision());
        }
        if (getState(action) == State.STATE_PENDING && !openActions.containsKey(action.getId())) {
            return Results.ofConflict("action " + update.getId() + " waits for earlier actions");
        }
        ExternalAction updated = action.toBuilder()
                .setRevision(action.getRevision() + 1)
                .setProgress(update.getProgress())
                .build();
        countAction(action, -1);
        chargeStore(action, -1);
        putOpenAction(updated);
        chargeStore(updated, 1);
        loadActions(getBacklog(action));
        closeDoneActions((ids.getIndexAfter(action.getId()) - 1) / RecordList.PAGE_SIZE);
        return Results.ofOk();
    }

    private ActionBacklog getBacklog(ExternalAction action) {
        return action.hasSupplierCharge() ? chargeBacklog : noticeBacklog;
    }

    private long getFirstUnloadedIndex() {
        return Stream.of(chargeBacklog, noticeBacklog)
                .filter(backlog -> backlog.unloadedCount > 0)
                .mapToLong(backlog -> backlog.firstUnloadedIndex)
                .min()
                .orElse(actions.getSize());
    }

    private void loadActions(ActionBacklog backlog) {
        while (backlog.shouldLoad()) {
            List<ExternalAction> next = actions.readRange(backlog.firstUnloadedIndex, RecordList.PAGE_SIZE);
            backlog.firstUnloadedIndex += next.size();
            for (ExternalAction action : next) {
                if (getBacklog(action) == backlog) {
                    backlog.unloadedCount--;
                    putOpenAction(action);
                }
            }
        }
    }

    /** An unloaded action counts too, because it stays in memory if it fails. */
    private void chargeStore(ExternalAction action, int sign) {
        if (!isDone(action)) {
            sessions.get(action.getStore()).chargeMemory(sign * StoreQuotas.getSizeBytes(action));
        }
    }

    private void putOpenAction(ExternalAction action) {
        openActions.put(action.getId(), action);
        if (getState(action) == State.STATE_PENDING) {
            pendingActions.put(action.getId(), action);
        } else {
            pendingActions.remove(action.getId());
        }
        countAction(action, 1);
    }

    private void countAction(ExternalAction action, int change) {
        if (getState(action) == State.STATE_PENDING) {
            getBacklog(action).loadedCount += change;
        } else if (getState(action) == State.STATE_IN_DOUBT) {
            inDoubtCount += change;
        } else if (getState(action) == State.STATE_FAILED
                && !action.getProgress().getIsResolved()) {
            unresolvedFailureCount += change;
        }
    }

    private void closeDoneActions(long pageIndex) {
        long firstId = ids.getId(pageIndex * RecordList.PAGE_SIZE);
        long endId = ids.getId((pageIndex + 1) * RecordList.PAGE_SIZE);
        if (pendingActions.subMap(firstId, endId).isEmpty()
                && openActions.subMap(firstId, endId).values().stream().anyMatch(ExternalActions::isDone)) {
            actions.updatePage(
                    pageIndex,
                    stored -> isDone(openActions.getOrDefault(stored.getId(), stored))
                            ? Objects.requireNonNullElse(openActions.remove(stored.getId()), stored)
                            : stored);
        }
    }

    private static boolean isDone(ExternalAction action) {
        return getState(action) == State.STATE_DONE;
    }

    private static State getState(ExternalAction action) {
        return action.getProgress().getState();
    }

    void saveTo(LedgerImage.Builder image) {
        image.setActionPageCount(actions.getPageCount())
                .addAllActions(actions.getTail())
                .addAllOpenActions(openActions.values())
                .setChargeBacklog(chargeBacklog.toImage())
                .setNoticeBacklog(noticeBacklog.toImage());
    }

    void restoreFrom(LedgerImage image) {
        actions.restore(image.getActionPageCount(), image.getActionsList());
        image.getOpenActionsList().forEach(this::putOpenAction);
        chargeBacklog.restore(image.getChargeBacklog());
        noticeBacklog.restore(image.getNoticeBacklog());
    }
}
