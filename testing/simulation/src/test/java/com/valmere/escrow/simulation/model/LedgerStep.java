package com.valmere.escrow.simulation.model;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.HoldUnlocated;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.StockRecordQuery;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What an operator could read from one shard just after one command.
 *
 * @param feedEntries the entries that the command added to the feed
 * @param stockRows the rows of the command, if it is an import of stock
 * @param requestedAdjustment the adjustment of the command, or the default instance
 * @param requestedHold the write-off for which the command holds unlocated units, or the default instance
 * @param isStaged whether the command waits for its backup
 * @param confirmedIndex the index through which the command has run the staged ones, or 0
 * @param timeMs the leader's wall time of the command
 */
public record LedgerStep(
        long ledgerIndex,
        List<SessionView> sessions,
        Map<Key, KeyState> keys,
        List<Compensation> compensations,
        LedgerSettings settings,
        List<FeedEntry> feedEntries,
        List<StockRow> stockRows,
        Adjustment requestedAdjustment,
        HoldUnlocated requestedHold,
        boolean isStaged,
        long confirmedIndex,
        long timeMs) {
    static final LedgerStep INITIAL = new LedgerStep(
            0,
            List.of(),
            Map.of(),
            List.of(),
            LedgerSettings.getDefaultInstance(),
            List.of(),
            List.of(),
            Adjustment.getDefaultInstance(),
            HoldUnlocated.getDefaultInstance(),
            false,
            0,
            0);

    private static final Page WHOLE_LIST = Page.newBuilder().setLimit(10_000).build();

    /** @param requestStep the index of the step in which the import entered the log, once {@link ShardModel} has set it */
    public record StockRow(int store, String sku, long stock, int requestStep) {
        StockRow withRequestStep(int stepIndex) {
            return new StockRow(store, sku, stock, stepIndex);
        }
    }

    /**
     * @param stock the store's stock record, or null if the store does not carry the item
     * @param drawn the units that the store has sold beyond its record since its last count, less its open finds
     */
    public record Slice(long held, long exclusive, Long stock, long drawn) {
        long getStockOrZero() {
            return stock == null ? 0 : stock;
        }
    }

    /** @param slices by store, from store 1; empty for an account */
    public record KeyState(
            long ledgerKey,
            long balance,
            long imported,
            long adjusted,
            long held,
            long unlocated,
            long debt,
            long shortfall,
            long reserved,
            List<Slice> slices,
            long oversellLimit,
            boolean isParked,
            boolean isBlocked) {
        static final KeyState ABSENT = new KeyState(-1, 0, 0, 0, 0, 0, 0, 0, 0, List.of(), 0, true, false);

        long getHubCredits() {
            return imported + adjusted;
        }

        Slice getSlice(int store) {
            return store <= slices.size() ? slices.get(store - 1) : new Slice(0, 0, null, 0);
        }

        /** Returns the unlocated stock that no store other than {@code store} has sold. */
        long getUndrawnUnlocated(int store) {
            long otherDrawn = slices.stream().mapToLong(Slice::drawn).sum()
                    - getSlice(store).drawn();
            return Math.max(0, unlocated - Math.max(0, otherDrawn));
        }
    }

    /** @param feedCursor the id of the feed's last entry before {@code command} */
    public static LedgerStep capture(Ledger ledger, LedgerCommand command, CommandResult result, long feedCursor) {
        LedgerCommand request = result.getStatus() == CommandResult.Status.STATUS_UNAVAILABLE
                ? LedgerCommand.getDefaultInstance()
                : command;
        ImportStock rows = request.getImportStock();
        return new LedgerStep(
                ledger.getAppliedIndex(),
                query(ledger, LedgerQuery.newBuilder().setListSessions(WHOLE_LIST))
                        .getSessionsList(),
                captureKeys(ledger),
                query(ledger, LedgerQuery.newBuilder().setListCompensations(WHOLE_LIST))
                        .getCompensationsList(),
                query(ledger, LedgerQuery.newBuilder().setGetSummary(Tick.getDefaultInstance()))
                        .getSummary()
                        .getSettings(),
                listFeedEntries(ledger, feedCursor),
                IntStream.range(0, rows.getStoresCount())
                        .mapToObj(
                                row -> new StockRow(rows.getStores(row), rows.getSkus(row), rows.getQuantities(row), 0))
                        .toList(),
                request.getAdjustItem(),
                request.getHoldUnlocated(),
                result.hasStaged(),
                Math.max(command.getConfirmBackup(), command.getExecuteStaged().getLedgerIndex()),
                command.getTimeMs());
    }

    LedgerStep withStockRows(List<StockRow> rows) {
        return new LedgerStep(
                ledgerIndex,
                sessions,
                keys,
                compensations,
                settings,
                feedEntries,
                rows,
                requestedAdjustment,
                requestedHold,
                isStaged,
                confirmedIndex,
                timeMs);
    }

    public static List<FeedEntry> listFeedEntries(Ledger ledger, long afterId) {
        return query(
                        ledger,
                        LedgerQuery.newBuilder()
                                .setListFeed(WHOLE_LIST.toBuilder().setAfter(afterId)))
                .getFeedEntriesList();
    }

    static Key getKey(Compensation compensation) {
        return compensation.getSku().isEmpty()
                ? Key.ofAccount(Keys.formatAccount(compensation.getKey()))
                : Key.ofItem(compensation.getSku());
    }

    KeyState getState(Key key) {
        return keys.getOrDefault(key, KeyState.ABSENT);
    }

    SessionView getSession(int store) {
        return store <= sessions.size() ? sessions.get(store - 1) : SessionView.getDefaultInstance();
    }

    boolean isPartitioned(int store) {
        return getSession(store).getMode() == SessionMode.SESSION_MODE_PARTITIONED;
    }

    /** Returns whether {@code store} is connected, and has applied every directive. */
    boolean isSynchronized(int store) {
        SessionView session = getSession(store);
        return session.getMode() == SessionMode.SESSION_MODE_CONNECTED
                && session.getAppliedDirective() == session.getLastDirective();
    }

    boolean hasOpenClaims() {
        return sessions.stream().anyMatch(session -> session.getOpenClaimCount() > 0);
    }

    long sumLiveExclusive(Key item) {
        return IntStream.rangeClosed(1, sessions.size())
                .filter(store -> !isPartitioned(store))
                .mapToLong(store -> getState(item).getSlice(store).exclusive())
                .sum();
    }

    boolean hasImport(FeedEntry.AppliedImport.Subject subject) {
        return feedEntries.stream()
                .anyMatch(entry ->
                        entry.hasAppliedImport() && entry.getAppliedImport().getSubject() == subject);
    }

    /** Returns the operators' adjustments, and those that the shard has derived from counts and finds. */
    List<Adjustment> listAdjustments(Key item) {
        return feedEntries.stream()
                .map(FeedEntry::getAdjustment)
                .filter(adjustment -> adjustment.getSku().equals(item.name()))
                .toList();
    }

    private static Map<Key, KeyState> captureKeys(Ledger ledger) {
        Map<Key, KeyState> keys = new LinkedHashMap<>();
        for (ItemView item :
                query(ledger, LedgerQuery.newBuilder().setListItems(WHOLE_LIST)).getItemsList()) {
            List<Slice> slices =
                    query(ledger, LedgerQuery.newBuilder().setGetItemSlices(item.getSku())).getSlicesList().stream()
                            .map(view -> new Slice(
                                    view.getHeld(),
                                    view.getExclusive(),
                                    view.hasStock() ? view.getStock() : null,
                                    view.hasStock() ? readDrawn(ledger, item, view.getStore()) : 0))
                            .toList();
            keys.put(
                    Key.ofItem(item.getSku()),
                    new KeyState(
                            item.getKey(),
                            item.getBalance(),
                            item.getImported(),
                            item.getAdjusted(),
                            item.getHeld(),
                            item.getUnlocated(),
                            item.getDebt(),
                            item.getShortfall(),
                            item.getReserved(),
                            slices,
                            item.getOversellLimit(),
                            false,
                            item.getBlocked()));
        }
        for (BalanceView view : query(ledger, LedgerQuery.newBuilder().setListBalances(WHOLE_LIST))
                .getBalancesList()) {
            if (Keys.isAccount(view.getKey())) {
                keys.put(
                        Key.ofAccount(Keys.formatAccount(view.getKey())),
                        new KeyState(
                                view.getKey(),
                                view.getBalance(),
                                view.getImported(),
                                0,
                                view.getHeld(),
                                0,
                                0,
                                0,
                                0,
                                List.of(),
                                0,
                                view.getIsParked(),
                                view.getIsBlocked()));
            }
        }
        return keys;
    }

    private static long readDrawn(Ledger ledger, ItemView item, int store) {
        StockRecordView record = query(
                        ledger,
                        LedgerQuery.newBuilder()
                                .setListStockRecords(StockRecordQuery.newBuilder()
                                        .setStore(store)
                                        .addKeys(item.getKey())))
                .getStockRecords(0);
        return record.getDrawn() - record.getFound();
    }

    private static QueryResult query(Ledger ledger, LedgerQuery.Builder query) {
        return ledger.query(query.build());
    }
}
