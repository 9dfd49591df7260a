package com.valmere.escrow.hub.ledger.recovery;

import com.valmere.escrow.hub.ledger.accounts.Accounts;
import com.valmere.escrow.hub.ledger.accounts.BalanceBlocks;
import com.valmere.escrow.hub.ledger.accounts.Intents;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.ItemCommands;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.DirectiveQueue;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.session.StoreQuotas;
import com.valmere.escrow.hub.ledger.settlement.ReportMerger;
import com.valmere.escrow.hub.ledger.settlement.ReportValidator;
import com.valmere.escrow.hub.ledger.settlement.Settlement;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.ResetProgress;
import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.protocol.wire.ResetRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Overwrites a restored shard's record of each store's slices with the store's own. The store is partitioned, so its {@link Reset}
 * does not change, and each fragment takes effect at once, for the next interval of keys. The ordinary backlog and fence follow.
 */
public final class Resets {
    private final EscrowTable table;
    private final Sessions sessions;
    private final Restores restores;
    private final Accounts accounts;
    private final Intents intents;
    private final Settlement settlement;
    private final Catalog catalog;
    private final LostItems lostItems;
    private final WatchedKeys watchedKeys;
    private final StoreQuotas quotas;
    private final Map<Integer, ResetProgress> progressByStore = new TreeMap<>();

    /**
     * Includes the accounts and gift cards of which each store that awaits its reset holds a slice, so that all resets together scan
     * the table once. Derived at the first reset, so not part of a snapshot.
     */
    private @Nullable Int2ObjectMap<LongSet> balanceKeysByStore;

    public Resets(ReportMerger merger, Accounts accounts, Catalog catalog, ItemCommands itemCommands) {
        this.table = merger.table();
        this.sessions = merger.sessions();
        this.restores = merger.restores();
        this.accounts = accounts;
        this.intents = merger.intents();
        this.settlement = merger.settlement();
        this.catalog = catalog;
        this.lostItems = new LostItems(table, catalog, itemCommands, restores);
        this.watchedKeys = merger.watchedKeys();
        this.quotas = merger.quotas();
    }

    /** Takes the items of {@code page} from a salvaged log, unless they contradict the catalog. */
    public CommandResult.Builder createLostItems(CatalogPage page) {
        return lostItems.createItems(page).map(Results::ofConflict).orElseGet(Results::ofOk);
    }

    void clearProgress() {
        progressByStore.clear();
        balanceKeysByStore = null;
    }

    public ResetRequest createRequest(Session session) {
        ResetRequest.Builder request =
                ResetRequest.newBuilder().setIsLossy(true).setCatalogSize(restores.getSharedCatalogSize());
        ResetProgress progress = progressByStore.get(session.getStore());
        if (progress != null) {
            request.setStagedFragment(progress.getLastFragment());
        }
        return request.build();
    }

    /** Returns whether {@code report} has the first or the next fragment of a reset that the shard awaits. */
    public boolean acceptsFragment(Report report) {
        Session session = sessions.find(report.getStore());
        if (session == null
                || !session.awaitsReset()
                || !session.getReportCursor().isContinuedBy(report)
                || report.getReset().getMergedPosition() != session.getMergedPosition()) {
            return false;
        }
        Fragment fragment = report.getReset().getFragment();
        Fragment lastFragment = getProgress(session).getLastFragment();
        // A delayed copy of the first fragment must not discard the progress of its own reset.
        return fragment.getIndex() == KeyRangeSums.getNextFragmentIndex(fragment, lastFragment);
    }

    /** Returns whether the reset in {@code report} shows that a restore which counts as lossless has lost an output. */
    boolean revealsLostOutput(Report report) {
        Reset reset = report.getReset();
        return !restores.isLossy()
                && acceptsFragment(report)
                && (restores.lacksBackedUpIndex(reset)
                        || lostItems.hasLostItem(reset.getCatalogPage())
                        || reset.getAcceptedIntentsList().stream()
                                .anyMatch(intent -> !intent.getIsBlock() && !isRegistered(intent.getKey())));
    }

    private boolean isRegistered(long key) {
        Escrow escrow = table.find(key);
        return escrow != null && !escrow.hasFlag(Escrow.Flag.PARKED);
    }

    private ResetProgress getProgress(Session session) {
        return progressByStore.getOrDefault(session.getStore(), ResetProgress.getDefaultInstance());
    }

    public CommandResult.Builder applyFragment(Report report) {
        if (!acceptsFragment(report)) {
            return Results.ofOk();
        }
        Session session = sessions.get(report.getStore());
        Reset reset = report.getReset();
        boolean isLast =
                reset.getFragment().getIndex() + 1 >= reset.getFragment().getCount();
        long firstKey =
                reset.getFragment().getIndex() == 0 ? 0 : getProgress(session).getNextKey();
        Optional<String> defect = lostItems
                .createItems(reset.getCatalogPage())
                .or(() -> ReportValidator.findResetDefect(report, table))
                .or(() -> findDefect(report, firstKey, isLast))
                .or(() -> quotas.findExcess(session, countNewKeys(reset) * StoreQuotas.BALANCE_SIZE_BYTES));
        if (defect.isPresent()) {
            return Results.ofConflict(defect.get());
        }
        int oldBalanceCount = table.getBalanceCount();
        // A block does not wait for the backup, so any restore can lack one.
        lostItems.restoreBlocks(report);
        reset.getAcceptedIntentsList().stream()
                .filter(intent -> intent.getIsBlock()
                        ? !intents.getBlocks().hasUnacknowledgedUnblock(intent.getKey(), session)
                        : restores.isLossy())
                .forEach(intent -> intents.replayIntent(intent, session));
        if (restores.isLossy()) {
            // If the store was rolled back too, a till may have the acceptance that the lost ledger sent.
            reset.getPendingIssuesList().forEach(intent -> intents.decideRestoredIssue(intent, session));
        }
        reset.getCompensationsList()
                .forEach(copy ->
                        settlement.restoreCompensation(accounts.getOrCreateUnregistered(copy.getKey()), session, copy));
        long nextKey = reset.getKeysCount() == 0 ? firstKey : reset.getKeys(reset.getKeysCount() - 1) + 1;
        overwriteSlices(
                session,
                report,
                key -> Long.compareUnsigned(key, firstKey) >= 0 && (isLast || Long.compareUnsigned(key, nextKey) < 0));
        session.getMemory()
                .chargeBytes((long) (table.getBalanceCount() - oldBalanceCount) * StoreQuotas.BALANCE_SIZE_BYTES);
        if (isLast) {
            finishReset(session, report.getAppliedDirective());
            restores.recordReset(session, reset);
        } else {
            progressByStore.put(
                    session.getStore(),
                    ResetProgress.newBuilder()
                            .setStore(session.getStore())
                            .setLastFragment(reset.getFragment())
                            .setNextKey(nextKey)
                            .build());
        }
        return Results.ofOk();
    }

    private Optional<String> findDefect(Report report, long firstKey, boolean isLast) {
        Reset reset = report.getReset();
        if (reset.getKeysCount() > 0 && Long.compareUnsigned(reset.getKeys(0), firstKey) < 0) {
            return Optional.of("the reset's key " + reset.getKeys(0) + " is out of order");
        }
        if (report.getCatalogSize() < 0 || (isLast && report.getCatalogSize() > table.getItemCount())) {
            return Optional.of("the store knows " + report.getCatalogSize() + " items, and the shard only "
                    + table.getItemCount());
        }
        return Optional.empty();
    }

    private long countNewKeys(Reset reset) {
        return reset.getAcceptedIntentsCount()
                + reset.getPendingIssuesCount()
                + reset.getCompensationsCount()
                + reset.getKeysList().stream()
                        .filter(key -> table.find(key) == null)
                        .count();
    }

    /** Sets the store's slice of each key that matches {@code isInInterval}: to that in {@code report}, or else to 0. */
    private void overwriteSlices(Session session, Report report, LongPredicate isInInterval) {
        Reset reset = report.getReset();
        LongSet listedKeys = new LongOpenHashSet(reset.getKeysList());
        LongConsumer clearIfUnlisted = key -> {
            if (isInInterval.test(key) && !listedKeys.contains(key)) {
                setSlice(session, table.get(key), 0, 0);
            }
        };
        for (int index = 0; index < table.getItemCount(); index++) {
            Item item = table.getItem(index);
            if (index >= report.getCatalogSize() && isInInterval.test(item.getKey())) {
                // The store gets the item at its fence, perhaps with a new share.
                item.cancelInitialShare(session);
                watchedKeys.touchIfNeeded(item);
            }
            clearIfUnlisted.accept(item.getKey());
        }
        LongSet balanceKeys = getBalanceKeys(session);
        balanceKeys.forEach(clearIfUnlisted);
        for (int i = 0; i < reset.getKeysCount(); i++) {
            long key = reset.getKeys(i);
            if (!Keys.isItem(key)) {
                balanceKeys.add(key);
            }
            setSlice(session, accounts.getOrCreateUnregistered(key), reset.getSlices(i), reset.getStandbyParts(i));
        }
    }

    private void setSlice(Session session, Escrow escrow, long held, long standby) {
        // A forced retirement has returned all other slices to the pool.
        if (session.isRetired() && !Keys.isGiftCard(escrow.getKey())) {
            return;
        }
        long heldChange = held - escrow.getHeld(session);
        long standbyChange = standby - escrow.getStandby(session);
        if (heldChange != 0 || standbyChange != 0) {
            session.changeSlice(escrow, heldChange, standbyChange);
            if (heldChange > 0 || heldChange > standbyChange) {
                settlement.recordLostGrant(escrow.getKey());
            }
            if (BalanceBlocks.isBlocked(escrow)) {
                intents.getBlocks().sendBlock(escrow.getKey(), session);
            }
            watchedKeys.touchIfNeeded(escrow);
        }
    }

    private LongSet getBalanceKeys(Session session) {
        if (balanceKeysByStore == null) {
            balanceKeysByStore = indexBalanceKeys();
        }
        return balanceKeysByStore.computeIfAbsent(session.getStore(), _ -> new LongOpenHashSet());
    }

    private Int2ObjectMap<LongSet> indexBalanceKeys() {
        Int2ObjectMap<LongSet> keysByStore = new Int2ObjectOpenHashMap<>();
        for (int index = 0; index < table.getBalanceCount(); index++) {
            Escrow balance = table.getBalance(index);
            balance.forEachCellStore(store -> {
                if (sessions.get(store).awaitsReset()) {
                    keysByStore
                            .computeIfAbsent(store, _ -> new LongOpenHashSet())
                            .add(balance.getKey());
                }
            });
        }
        return keysByStore;
    }

    /** The lost ledger may have used the numbers of the pending directives for others, so those say nothing about what was applied. */
    private void finishReset(Session session, long appliedDirective) {
        catalog.recordUnappliedBlocks(session);
        session.getDirectives().restartAfter(appliedDirective).stream()
                .filter(DirectiveQueue::survivesReset)
                .forEach(directive -> session.getDirectives().add(directive.toBuilder()));
        session.markFoundLimitsStale(0);
        session.missDirectiveIfPartitioned();
        session.setAwaitsReset(false);
        sessions.notifyStore(session.getStore());
        progressByStore.remove(session.getStore());
        if (balanceKeysByStore != null) {
            balanceKeysByStore.remove(session.getStore());
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        image.addAllResets(progressByStore.values());
    }

    public void restoreFrom(LedgerImage image) {
        image.getResetsList().forEach(progress -> progressByStore.put(progress.getStore(), progress));
    }
}
