package com.valmere.escrow.hub.ledger.records;

import static com.valmere.escrow.hub.ledger.records.OpenActions.getState;
import static com.valmere.escrow.hub.ledger.records.OpenActions.isDone;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.session.StoreQuotas;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordList;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.UpdateAction;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replicated outbox. Every action is in the record file, and {@link OpenActions} has the current state of some. */
public final class ExternalActions {
    /** Bounds the event loop's time for one query. */
    static final int MAX_SCANNED_COUNT = 4_096;

    /** @param next the id after which the following page starts, if there may be one */
    public record ActionPage(List<ExternalAction> actions, OptionalLong next) {}

    private final RecordIds ids;
    private final Sessions sessions;
    private final LostActions lostActions;
    private final LedgerClock clock;
    private final RecordList<ExternalAction> actions;
    /** From format version 3, a value has the position, reference and business date of the first charge under its key. */
    private final RecordTable<SupplierCharge> knownCharges;

    /** What the values of version 2 lack. Derived from {@link #actions} when such a charge is first repeated. */
    private final Long2LongOpenHashMap referenceHashByKeyHash = new Long2LongOpenHashMap(0);

    private final OpenActions openActions;

    public ExternalActions(RecordFile file, RecordIds ids, Sessions sessions, Restores restores, LedgerClock clock) {
        this.lostActions = new LostActions(restores);
        this.sessions = sessions;
        this.ids = ids.createSibling();
        this.clock = clock;
        this.actions = new RecordList<>(file, "actions", ExternalAction.parser());
        this.knownCharges = new RecordTable<>(file, "charges", SupplierCharge.parser());
        this.openActions = new OpenActions(actions, this.ids, this::reviseBackedUpAction);
    }

    public OpenActions getOpenActions() {
        return openActions;
    }

    public long getNextId() {
        return ids.getId(actions.getSize());
    }

    /** Ignores a charge that {@code store} has handed over before, at any position and from any copy of its log. */
    public void addChargeOnce(int store, SupplierCharge charge) {
        String key = formatKey(store, charge);
        SupplierCharge known = knownCharges.find(key);
        String requestKey = key + "\n" + formatReferences(charge);
        // Two branches may have recorded one request at different versions, so either key can have it.
        if ((known != null && hasSameReferences(key, known, charge)) || knownCharges.find(requestKey) != null) {
            return;
        }
        // Without either field, a charge has one key at versions 2 and 3.
        boolean hasRequestId = charge.getHasRequestId() && (charge.hasReference() || charge.hasBusinessDate());
        boolean isReusedIdentity = known != null && !hasRequestId;
        addAction(ExternalAction.newBuilder()
                .setStore(store)
                .setSupplierCharge(charge.toBuilder().setHasRequestId(hasRequestId))
                .setHasIdentityKey(true)
                .setIsReusedIdentity(isReusedIdentity));
        knownCharges.put(
                hasRequestId || isReusedIdentity ? requestKey : key,
                SupplierCharge.newBuilder()
                        .setPosition(charge.getPosition())
                        .setReference(charge.getReference())
                        .setBusinessDate(charge.getBusinessDate())
                        .build());
    }

    private boolean hasSameReferences(String key, SupplierCharge known, SupplierCharge charge) {
        if (known.getPosition() != 0) {
            return formatReferences(known).equals(formatReferences(charge));
        }
        if (referenceHashByKeyHash.isEmpty()) {
            indexReferences();
        }
        long referenceHash = hashText(formatReferences(charge));
        return referenceHashByKeyHash.getOrDefault(hashText(key), referenceHash) == referenceHash;
    }

    private void indexReferences() {
        for (long index = 0; index < actions.getSize(); index += RecordList.PAGE_SIZE) {
            for (ExternalAction action : actions.readRange(index, RecordList.PAGE_SIZE)) {
                if (action.getHasIdentityKey()) {
                    SupplierCharge charge = action.getSupplierCharge();
                    referenceHashByKeyHash.putIfAbsent(
                            hashText(formatKey(action.getStore(), charge)), hashText(formatReferences(charge)));
                }
            }
        }
    }

    private static long hashText(String text) {
        return new Fingerprint().addText(text).getValue();
    }

    private static String formatKey(int store, SupplierCharge charge) {
        return store + "\n" + charge.getTill() + "\n" + charge.getSequence() + "\n" + charge.getSupplier() + "\n"
                + charge.getAmount();
    }

    private static String formatReferences(SupplierCharge charge) {
        return charge.getReference().length() + ":" + charge.getReference() + charge.getBusinessDate();
    }

    /** Version 1 remembered a charge by its position. */
    public boolean hasVersion1Charge(int store, long position) {
        return knownCharges.find(store + "/" + position) != null;
    }

    public @Nullable ExternalAction findAction(long id) {
        ExternalAction open = openActions.findAction(id);
        return open != null
                ? open
                : actions.readRange(ids.getIndexAfter(id - 1), 1).stream()
                        .filter(action -> action.getId() == id)
                        .findAny()
                        .orElse(null);
    }

    /** Returns up to {@code limit} actions that follow {@code afterId}, and match each filter that is given. The page can be short. */
    public ActionPage listActions(long afterId, @Nullable State state, @Nullable Boolean isResolved, int limit) {
        Predicate<ExternalAction> filter = action -> (state == null || getState(action) == state)
                && (isResolved == null || action.getProgress().getIsResolved() == isResolved);
        // Memory has every action in this state before scanIndex.
        long scanIndex = state == null || state == State.STATE_DONE
                ? 0
                : state == State.STATE_PENDING ? openActions.getFirstUnloadedIndex() : actions.getSize();
        List<ExternalAction> found = new ArrayList<>(openActions
                .streamActionsAfter(afterId)
                .takeWhile(action -> action.getId() < ids.getId(scanIndex))
                .filter(filter)
                .limit(limit)
                .toList());
        long index = Math.max(scanIndex, ids.getIndexAfter(afterId));
        long endIndex = Math.min(actions.getSize(), index + Math.max(limit, MAX_SCANNED_COUNT));
        while (index < endIndex && found.size() < limit) {
            int count = Math.max(limit - found.size(), RecordList.PAGE_SIZE);
            actions.readRange(index, count).stream()
                    .map(openActions::getCurrentVersion)
                    .filter(filter)
                    .limit(limit - found.size())
                    .forEach(found::add);
            index += count;
        }
        return new ActionPage(
                found, index < actions.getSize() ? OptionalLong.of(ids.getId(index - 1)) : OptionalLong.empty());
    }

    void addAction(ExternalAction.Builder builder) {
        ExternalAction action = lostActions.reviseNewAction(builder.setId(getNextId())
                .setRecordedAtMs(clock.getWallTimeMs())
                .build());
        openActions.addAction(action, actions.getSize());
        actions.add(action);
        chargeStore(action, 1);
    }

    public CommandResult.Builder updateAction(UpdateAction update) {
        ExternalAction action = findAction(update.getId());
        if (action == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        if (action.getRevision() != update.getExpectedRevision()) {
            return Results.ofConflict("action " + update.getId() + " is at revision " + action.getRevision());
        }
        if (getState(action) == State.STATE_PENDING && openActions.findAction(action.getId()) == null) {
            return Results.ofConflict("action " + update.getId() + " waits for earlier actions");
        }
        ExternalAction updated = action.toBuilder()
                .setRevision(action.getRevision() + 1)
                .setProgress(update.getProgress())
                .build();
        chargeStore(action, -1);
        chargeStore(updated, 1);
        openActions.replaceAction(action, updated);
        return Results.ofOk();
    }

    /** Applies a lossy restore to the actions in memory. The others are revised when they are loaded. */
    public void reviseBackedUpActions() {
        openActions.reviseActions();
    }

    private ExternalAction reviseBackedUpAction(ExternalAction action) {
        ExternalAction revised = lostActions.reviseBackedUpAction(action);
        chargeStore(action, -1);
        chargeStore(revised, 1);
        return revised;
    }

    /** An unloaded action counts too, because it stays in memory if it fails. */
    private void chargeStore(ExternalAction action, int sign) {
        if (!isDone(action)) {
            sessions.get(action.getStore()).getMemory().chargeBytes(sign * StoreQuotas.getSizeBytes(action));
        }
    }

    void skipLostIds(long incarnation) {
        ids.skipLostIds(actions.getSize(), incarnation);
    }

    void saveTo(LedgerImage.Builder image) {
        image.addAllActionIdSkips(ids.getSkips());
        image.setActionPageCount(actions.getPageCount()).addAllActions(actions.getTail());
        openActions.saveTo(image);
    }

    void restoreFrom(LedgerImage image) {
        actions.restore(image.getActionPageCount(), image.getActionsList());
        ids.restoreSkips(image.getActionIdSkipsList());
        openActions.restoreFrom(image);
    }
}
