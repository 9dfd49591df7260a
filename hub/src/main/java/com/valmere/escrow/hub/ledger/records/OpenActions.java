package com.valmere.escrow.hub.ledger.records;

import com.valmere.escrow.hub.recordfile.RecordList;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The external actions that are in memory, where their state changes. An action is open from when its
 * {@link ActionBacklog} has capacity, until it is done and no open action of its page is pending; the page is then written
 * again.
 */
public final class OpenActions {
    private final RecordList<ExternalAction> actions;
    private final RecordIds ids;
    private final UnaryOperator<ExternalAction> reviser;
    private final Long2ObjectSortedMap<ExternalAction> openActions = new Long2ObjectAVLTreeMap<>();
    private final Long2ObjectSortedMap<ExternalAction> pendingActions = new Long2ObjectAVLTreeMap<>();
    private final ActionBacklog chargeBacklog = new ActionBacklog();
    private final ActionBacklog noticeBacklog = new ActionBacklog();
    private long addedPendingCount;
    private int inDoubtCount;
    private int unresolvedFailureCount;

    /** @param reviser brings an action up to date with a restore, which does not rewrite the record file */
    OpenActions(RecordList<ExternalAction> actions, RecordIds ids, UnaryOperator<ExternalAction> reviser) {
        this.actions = actions;
        this.ids = ids;
        this.reviser = reviser;
    }

    /** Returns a live view of the open pending actions, by id. */
    public Long2ObjectSortedMap<ExternalAction> getPendingActions() {
        return pendingActions;
    }

    public int getPendingCount() {
        return Math.clamp(
                pendingActions.size() + chargeBacklog.unloadedCount + noticeBacklog.unloadedCount,
                0,
                Integer.MAX_VALUE);
    }

    public long getMaxRetryAtMs(boolean isSupplier) {
        return (isSupplier ? chargeBacklog : noticeBacklog).maxRetryAtMs;
    }

    /** Returns a number that changes whenever an action becomes pending in memory. It is not in a snapshot. */
    public long getAddedPendingCount() {
        return addedPendingCount;
    }

    public int getInDoubtCount() {
        return inDoubtCount;
    }

    public int getUnresolvedFailureCount() {
        return unresolvedFailureCount;
    }

    @Nullable
    ExternalAction findAction(long id) {
        return openActions.get(id);
    }

    ExternalAction getCurrentVersion(ExternalAction stored) {
        return openActions.getOrDefault(stored.getId(), stored);
    }

    Stream<ExternalAction> streamActionsAfter(long afterId) {
        return openActions.tailMap(afterId).values().stream().filter(action -> action.getId() > afterId);
    }

    /** Opens a new action, or leaves it at {@code index} of the record file until its backlog has capacity. */
    void addAction(ExternalAction action, long index) {
        ActionBacklog backlog = getBacklog(action);
        if (getState(action) == State.STATE_PENDING && (backlog.isFull() || backlog.unloadedCount > 0)) {
            backlog.addUnloaded(index);
        } else {
            putOpenAction(action);
        }
    }

    void replaceAction(ExternalAction action, ExternalAction updated) {
        countAction(action, -1);
        putOpenAction(updated);
        loadActions(getBacklog(action), 0);
        closeDoneActions((ids.getIndexAfter(action.getId()) - 1) / RecordList.PAGE_SIZE);
    }

    void reviseActions() {
        for (ExternalAction action : List.copyOf(openActions.values())) {
            countAction(action, -1);
            putOpenAction(reviser.apply(action));
        }
    }

    long getFirstUnloadedIndex() {
        return Stream.of(chargeBacklog, noticeBacklog)
                .filter(backlog -> backlog.unloadedCount > 0)
                .mapToLong(backlog -> backlog.firstUnloadedIndex)
                .min()
                .orElse(actions.getSize());
    }

    private ActionBacklog getBacklog(ExternalAction action) {
        return action.hasSupplierCharge() ? chargeBacklog : noticeBacklog;
    }

    public boolean canLoadCharges(int deferredCount) {
        return chargeBacklog.shouldLoad(deferredCount);
    }

    public void loadCharges(int deferredCount) {
        loadActions(chargeBacklog, deferredCount);
    }

    private void loadActions(ActionBacklog backlog, int deferredCount) {
        while (backlog.shouldLoad(deferredCount)) {
            List<ExternalAction> next = actions.readRange(backlog.firstUnloadedIndex, RecordList.PAGE_SIZE);
            backlog.firstUnloadedIndex += next.size();
            for (ExternalAction action : next) {
                // An action that was created in doubt has been open from the start.
                if (getBacklog(action) == backlog && getState(action) == State.STATE_PENDING) {
                    backlog.unloadedCount--;
                    putOpenAction(reviser.apply(action));
                }
            }
        }
    }

    private void putOpenAction(ExternalAction action) {
        openActions.put(action.getId(), action);
        ActionBacklog backlog = getBacklog(action);
        backlog.maxRetryAtMs =
                Math.max(backlog.maxRetryAtMs, action.getProgress().getRetryAtMs());
        if (getState(action) == State.STATE_PENDING) {
            if (pendingActions.put(action.getId(), action) == null) {
                addedPendingCount++;
            }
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
                && openActions.subMap(firstId, endId).values().stream().anyMatch(OpenActions::isDone)) {
            actions.updatePage(
                    pageIndex,
                    stored -> isDone(getCurrentVersion(stored))
                            ? Objects.requireNonNullElse(openActions.remove(stored.getId()), stored)
                            : stored);
        }
    }

    static boolean isDone(ExternalAction action) {
        return getState(action) == State.STATE_DONE;
    }

    public static State getState(ExternalAction action) {
        return action.getProgress().getState();
    }

    void saveTo(LedgerImage.Builder image) {
        image.addAllOpenActions(openActions.values())
                .setChargeBacklog(chargeBacklog.toImage())
                .setNoticeBacklog(noticeBacklog.toImage());
    }

    void restoreFrom(LedgerImage image) {
        image.getOpenActionsList().forEach(this::putOpenAction);
        chargeBacklog.restore(image.getChargeBacklog());
        noticeBacklog.restore(image.getNoticeBacklog());
    }
}
