package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.UpdateAction;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * What the shard has decided: compensations, the feed, and the outbox of external actions.
 *
 * <p>Record {@code n} of a list, from 1, has the id {@code n * shardCount + shard - 1}.
 */
final class Records {
    private final int shard;
    private final int shardCount;
    private final LedgerClock clock;
    private final Settings settings;
    private final List<Compensation> compensations = new ArrayList<>();
    private final List<FeedEntry> feedEntries = new ArrayList<>();
    private final List<ExternalAction> actions = new ArrayList<>();
    private final Long2ObjectSortedMap<ExternalAction> pendingActions = new Long2ObjectAVLTreeMap<>();

    Records(int shard, int shardCount, LedgerClock clock, Settings settings) {
        this.shard = shard;
        this.shardCount = shardCount;
        this.clock = clock;
        this.settings = settings;
    }

    List<Compensation> getCompensations() {
        return compensations;
    }

    List<FeedEntry> getFeedEntries() {
        return feedEntries;
    }

    List<ExternalAction> getActions() {
        return actions;
    }

    Collection<ExternalAction> getPendingActions() {
        return pendingActions.values();
    }

    long getId(long index) {
        return (index + 1) * shardCount + shard - 1;
    }

    /** Returns the index of the first record whose id exceeds {@code id}. */
    long getIndexAfter(long id) {
        return Math.max(0, id - shard + 1) / shardCount;
    }

    /** Returns the action with {@code id}, or an empty list. */
    List<ExternalAction> findAction(long id) {
        long index = getIndexAfter(id) - 1;
        return index >= 0 && index < actions.size() && getId(index) == id
                ? List.of(actions.get((int) index))
                : List.of();
    }

    /** Returns a new set of the positions of the supplier charges that {@code store} has handed over. */
    LongSet getChargedPositions(int store) {
        return LongOpenHashSet.toSet(actions.stream()
                .filter(action -> action.getStore() == store && action.hasSupplierCharge())
                .mapToLong(action -> action.getSupplierCharge().getPosition()));
    }

    void addCompensation(Compensation.Builder builder) {
        Compensation compensation = builder.setId(getId(compensations.size()))
                .setRecordedAtMs(clock.getWallTimeMs())
                .build();
        compensations.add(compensation);
        addFeedEntry(FeedEntry.newBuilder().setCompensation(compensation));
        if (settings.getValues().getSendsCompensationNotices()) {
            addAction(ExternalAction.newBuilder()
                    .setStore(compensation.getStore())
                    .setCompensationNotice(compensation));
        }
    }

    void addFeedEntry(FeedEntry.Builder entry) {
        feedEntries.add(entry.setId(getId(feedEntries.size()))
                .setRecordedAtMs(clock.getWallTimeMs())
                .build());
    }

    void addImport(FeedEntry.AppliedImport.Subject subject, int rowCount, long totalQuantity) {
        if (rowCount > 0) {
            addFeedEntry(FeedEntry.newBuilder()
                    .setAppliedImport(FeedEntry.AppliedImport.newBuilder()
                            .setSubject(subject)
                            .setRowCount(rowCount)
                            .setTotalQuantity(totalQuantity)));
        }
    }

    void addAction(ExternalAction.Builder builder) {
        ExternalAction action = builder.setId(getId(actions.size()))
                .setRecordedAtMs(clock.getWallTimeMs())
                .build();
        actions.add(action);
        trackAction(action);
    }

    CommandResult.Builder updateAction(UpdateAction update) {
        List<ExternalAction> found = findAction(update.getId());
        if (found.isEmpty()) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        int revision = found.getFirst().getRevision();
        if (revision != update.getExpectedRevision()) {
            return Results.ofConflict("action " + update.getId() + " is at revision " + revision);
        }
        ExternalAction action = found.getFirst().toBuilder()
                .setRevision(revision + 1)
                .setProgress(update.getProgress())
                .build();
        actions.set((int) getIndexAfter(action.getId()) - 1, action);
        trackAction(action);
        return Results.ofOk();
    }

    private void trackAction(ExternalAction action) {
        if (action.getProgress().getState() == ActionProgress.State.STATE_PENDING) {
            pendingActions.put(action.getId(), action);
        } else {
            pendingActions.remove(action.getId());
        }
    }

    void saveTo(LedgerImage.Builder image) {
        image.addAllCompensations(compensations).addAllFeedEntries(feedEntries).addAllActions(actions);
    }

    void restoreFrom(LedgerImage image) {
        compensations.addAll(image.getCompensationsList());
        feedEntries.addAll(image.getFeedEntriesList());
        actions.addAll(image.getActionsList());
        actions.forEach(this::trackAction);
    }
}
