package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.ledger.records.Checkpoints;
import com.valmere.escrow.hub.ledger.records.ExternalActions;
import com.valmere.escrow.hub.ledger.records.OpenActions;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.stock.UnexplainedStock;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.ItemLabel;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSummary;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.hub.wire.StoreKey;
import com.valmere.escrow.hub.wire.StorePage;
import com.valmere.escrow.hub.wire.UnconfirmedReportQuery;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Directive;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Answers one {@link LedgerQuery}. */
final class LedgerQueries {
    /** Bounds the event loop's time for one query of a store's items. Each query costs a round trip between hubs. */
    private static final int MAX_SCANNED_ITEM_COUNT = 16_384;

    private final Shard shard;
    private final EscrowTable table;
    private final QueryResult.Builder result = QueryResult.newBuilder();
    private final Pager pager = new Pager(result);

    private LedgerQueries(Shard shard) {
        this.shard = shard;
        this.table = shard.table;
    }

    static QueryResult answerQuery(Shard shard, LedgerQuery query) {
        LedgerQueries queries = new LedgerQueries(shard);
        queries.fillResult(query);
        return queries.result.setLedgerIndex(shard.clock.getLedgerIndex()).build();
    }

    private void fillResult(LedgerQuery query) {
        Records records = shard.records;
        switch (query.getKindCase()) {
            case GET_ITEM -> findItem(query.getGetItem(), this::addItem);
            case GET_ITEM_SLICES -> findItem(query.getGetItemSlices(), this::addItemWithSlices);
            case FIND_SKUS -> {
                query.getFindSkus().getSkusList().stream()
                        .filter(sku -> shard.catalog.findItem(sku) != null)
                        .forEach(result::addKnownSkus);
            }
            case GET_BALANCE -> findBalance(query.getGetBalance());
            case GET_MERGED_BALANCE -> {
                findBalance(query.getGetMergedBalance());
                MergedHistory.addPositions(shard, query.getGetMergedBalance(), result);
            }
            case GET_STORE_BALANCE -> findStoreBalance(query.getGetStoreBalance());
            case LIST_STOCK_RECORDS -> result.addAllStockRecords(shard.stock.listRecords(query.getListStockRecords()));
            case GET_ACTION ->
                Optional.ofNullable(records.actions.findAction(query.getGetAction()))
                        .ifPresent(result::addActions);
            case GET_SUMMARY -> result.setSummary(createSummary());
            case COUNT_LAGGING_STORES -> countLaggingStores(query.getCountLaggingStores());
            case COUNT_STORES_WITH_STOCK_ROWS ->
                result.setLaggingStoreCount(shard.sessions.countLaggingStores(
                        query.getCountStoresWithStockRows(), Directive::hasStockRows));
            case LIST_SESSIONS -> listSessions(query.getListSessions());
            case LIST_ITEMS ->
                pager.listIndexes(query.getListItems(), table.getItemCount(), i -> addItem(table.getItem(i)));
            case SEARCH_ITEMS ->
                searchItems(
                        query.getSearchItems().getPage(), query.getSearchItems().getText());
            case LIST_BALANCES ->
                pager.listIndexes(
                        query.getListBalances(), table.getBalanceCount(), i -> addBalance(table.getBalance(i)));
            case LIST_PARKED_ACCOUNTS -> listParkedAccounts(query.getListParkedAccounts());
            case LIST_OVERCOMMITTED_ITEMS -> listOvercommittedItems(query.getListOvercommittedItems());
            case LIST_SKUS -> listSkus(query.getListSkus());
            case LIST_STORE_SLICES ->
                listStoreItems(query.getListStoreSlices(), (item, store) -> item.getHeld(store) > 0);
            case LIST_STORE_STOCK -> listStoreItems(query.getListStoreStock(), Item::isCarriedBy);
            case LIST_RECOUNTS -> listRecounts(query.getListRecounts());
            case LIST_UNEXPLAINED_STOCK ->
                new UnexplainedStock(table, shard.sessions)
                        .listItems(query.getListUnexplainedStock(), this::addItem)
                        .ifPresent(result::setNext);
            case LIST_COMPENSATIONS ->
                result.addAllCompensations(pager.getRecordPage(
                        query.getListCompensations(), records.compensations, records.compensationIds));
            case LIST_DISCREPANCIES ->
                result.addAllDiscrepancies(
                        pager.getRecordPage(query.getListDiscrepancies(), records.discrepancies, records.ids));
            case LIST_ACTIONS -> listActions(query);
            case LIST_FEED ->
                result.addAllFeedEntries(
                        pager.getRecordPage(query.getListFeed(), records.feedEntries, records.feedIds));
            case LIST_REBUILDS -> {
                if (query.hasFirstRebuildIndex()) {
                    shard.rebuilds.listRebuilds(query.getFirstRebuildIndex(), result);
                } else {
                    result.setRebuilds(shard.rebuilds.createSummary());
                }
            }
            case GET_BACKUP -> result.setBackup(shard.backupCommands.createView());
            case LIST_UNCONFIRMED_REPORTS -> listUnconfirmedReports(query.getListUnconfirmedReports());
            case GET_BRANCHES ->
                shard.rebuilds.findBranches(query.getGetBranches()).ifPresent(result::setBranches);
            case GET_CHECKPOINT ->
                result.setCheckpoint(Checkpoints.getDeletablePositions(shard.checkpoints.getCurrent()));
            case KIND_NOT_SET -> {}
        }
    }

    private void listUnconfirmedReports(UnconfirmedReportQuery query) {
        Session session = shard.sessions.find(query.getStore());
        if (session != null) {
            result.addAllUnconfirmedReports(
                    session.getReportCursor().getUndoLog().listPage(query.getFirstIndex()));
        }
    }

    private void findItem(String sku, Consumer<Item> consumer) {
        Item item = shard.catalog.findItem(sku);
        if (item != null) {
            consumer.accept(item);
        }
    }

    private void findBalance(long key) {
        Escrow escrow = Keys.isItem(key) ? null : table.find(key);
        if (escrow != null) {
            addBalance(escrow);
        }
    }

    private void findStoreBalance(StoreKey query) {
        long key = query.getKey();
        Session session = shard.sessions.find(query.getStore());
        if (!Keys.isItem(key)) {
            findBalance(key);
        } else if (session != null && table.isValidKey(key) && table.get(key) instanceof Item item) {
            result.addBalancesBuilder()
                    .setKey(key)
                    .setBalance(item.getBalance())
                    .setStock(item.getStock(session))
                    .setUnlocated(shard.stock.getUnusedUnlocated(item, session));
        }
    }

    private void countLaggingStores(long ledgerIndex) {
        int laggingCount = shard.sessions.countLaggingStores(ledgerIndex, _ -> true);
        // A pass that is due may have a directive for any store.
        result.setLaggingStoreCount(Math.max(laggingCount, shard.rebalancer.hasRequestThrough(ledgerIndex) ? 1 : 0));
    }

    /** The cursor is a store number. */
    private void listSessions(Page page) {
        List<Session> sessions = shard.sessions.getAll().stream()
                .filter(session -> session.getStore() > page.getAfter())
                .toList();
        sessions.stream()
                .limit(page.getLimit())
                .forEach(session -> result.addSessions(session.toView().toBuilder()
                        .setExpiredAtMs(getExpiryTimeMs(shard, session))
                        .setAwaitsIntentOutcome(MergedHistory.awaitsIntentOutcome(shard, session))
                        .setAwaitsFinalReport(shard.rebuilds.awaitsFinalReport(session))));
        if (sessions.size() > page.getLimit() && page.getLimit() > 0) {
            result.setNext(sessions.get(page.getLimit() - 1).getStore());
        }
    }

    static long getExpiryTimeMs(Shard shard, Session session) {
        long partitionedMs = shard.clock.getElapsedMs() - session.getPartitionedAtMs();
        return session.isLive() || session.getPartitionedAtMs() == 0 ? 0 : shard.clock.getWallTimeMs() - partitionedMs;
    }

    private void listParkedAccounts(Page page) {
        BitSet parked = shard.accounts.getParkedIndexes();
        int firstIndex = Math.clamp(page.getAfter(), 0, table.getBalanceCount());
        LongStream indexes =
                LongStream.iterate(parked.nextSetBit(firstIndex), i -> i >= 0, i -> parked.nextSetBit((int) i + 1));
        pager.listSparseIndexes(page, indexes, index -> addBalance(table.getBalance(index)));
    }

    private void listOvercommittedItems(Page page) {
        int firstIndex = Math.clamp(page.getAfter(), 0, table.getItemCount());
        int endIndex = shard.overcommittedItems.refreshFrom(firstIndex);
        if (endIndex < table.getItemCount()) {
            result.setNext(endIndex);
        }
        LongStream indexes = shard.overcommittedItems.getIndexes().get(firstIndex, endIndex).stream()
                .mapToLong(offset -> (long) firstIndex + offset);
        pager.listSparseIndexes(page, indexes, index -> {
            addItem(table.getItem(index));
            result.getItemsBuilder(result.getItemsCount() - 1)
                    .setAtRisk(shard.overcommittedItems.getQuantityAtRisk(index));
        });
    }

    private void searchItems(Page page, String text) {
        NameFilter filter = NameFilter.ofText(text);
        int firstIndex = Math.clamp(page.getAfter(), 0, table.getItemCount());
        LongStream indexes = LongStream.range(
                        firstIndex, pager.endPage(NameFilter.MAX_SCANNED_ITEM_COUNT, firstIndex, table.getItemCount()))
                .filter(index -> filter.acceptsName(
                        shard.catalog.getLabel(table.getItem((int) index)).getName()));
        pager.listSparseIndexes(page, indexes, index -> addItem(table.getItem(index)));
    }

    private void listSkus(Page page) {
        int firstIndex = Math.clamp(page.getAfter(), 0, table.getItemCount());
        result.setCatalogPage(
                shard.catalog.createPage(firstIndex, pager.endPage(page.getLimit(), firstIndex, table.getItemCount())));
    }

    /** The cursor has a store in its high half, and an item's index in its low half. */
    private void listRecounts(StorePage storePage) {
        Page page = storePage.getPage();
        for (Session session : shard.sessions.getAll()) {
            long firstCursor = (long) session.getStore() << 32;
            if (storePage.getStore() != 0 && storePage.getStore() != session.getStore()) {
                continue;
            }
            BitSet indexes = session.getRecountItems();
            int firstIndex = Math.clamp(page.getAfter() - firstCursor, 0, table.getItemCount());
            for (int index = indexes.nextSetBit(firstIndex); index >= 0; index = indexes.nextSetBit(index + 1)) {
                if (result.getRecountsCount() == page.getLimit()) {
                    result.setNext(firstCursor + index);
                    return;
                }
                addRecount(table.getItem(index), session);
            }
        }
    }

    private void addRecount(Item item, Session session) {
        ItemLabel label = shard.catalog.getLabel(item);
        RecountView.Builder view = result.addRecountsBuilder()
                .setStore(session.getStore())
                .setSku(label.getSku())
                .setName(label.getName())
                .setUnit(label.getUnit())
                .setStock(item.getStock(session));
        shard.stock.describeRecount(item, session, view);
    }

    private void listStoreItems(StorePage storePage, BiPredicate<Item, Session> isListed) {
        Session session = shard.sessions.find(storePage.getStore());
        if (session == null) {
            return;
        }
        int firstIndex = Math.clamp(storePage.getPage().getAfter(), 0, table.getItemCount());
        int endIndex = pager.endPage(MAX_SCANNED_ITEM_COUNT, firstIndex, table.getItemCount());
        LongStream indexes = IntStream.range(firstIndex, endIndex)
                .filter(index -> isListed.test(table.getItem(index), session))
                .asLongStream();
        pager.listSparseIndexes(storePage.getPage(), indexes, index -> {
            Item item = table.getItem(index);
            result.addStoreSlicesBuilder()
                    .setSku(shard.catalog.getLabel(item).getSku())
                    .setHeld(item.getHeld(session))
                    .setExclusive(item.getExclusive(session))
                    .setStock(item.getStock(session));
        });
    }

    /** The cursor is a record id. */
    private void listActions(LedgerQuery query) {
        Page page = query.getListActions();
        ExternalActions.ActionPage scanned = shard.records.actions.listActions(
                page.getAfter(),
                query.hasActionState() ? query.getActionState() : null,
                query.hasActionIsResolved() ? query.getActionIsResolved() : null,
                page.getLimit() + 1);
        List<ExternalAction> found = scanned.actions();
        List<ExternalAction> actions =
                Pager.truncateToPageSize(found.subList(0, Math.min(found.size(), page.getLimit())));
        result.addAllActions(actions);
        if (found.size() > actions.size() && !actions.isEmpty()) {
            result.setNext(actions.getLast().getId());
        } else if (found.size() == actions.size()) {
            scanned.next().ifPresent(result::setNext);
        }
    }

    private void addItem(Item item) {
        ItemLabel label = shard.catalog.getLabel(item);
        ItemView.Builder view = result.addItemsBuilder()
                .setKey(item.getKey())
                .setSku(label.getSku())
                .setName(label.getName())
                .setUnit(label.getUnit())
                .setBalance(item.getBalance())
                .setSold(item.getSold())
                .setHeld(item.getTotalHeld())
                .setCompensated(item.getCompensated())
                .setOversellLimit(shard.grants.getOversellLimit(item))
                .setExclusive(item.getTotalExclusive())
                .setUnlocated(item.getUnlocated())
                .setBlocked(item.hasFlag(Escrow.Flag.BLOCKED))
                .setImported(item.getImported())
                .setAdjusted(item.getAdjusted())
                .setVersion(label.getVersion());
        shard.stock.describeItem(item, view);
    }

    private void addItemWithSlices(Item item) {
        addItem(item);
        for (Session session : shard.sessions.getAll()) {
            SliceView.Builder slice = SliceView.newBuilder().setExclusive(item.getExclusive(session));
            if (item.isCarriedBy(session)) {
                slice.setStock(item.getStock(session));
            }
            result.addSlices(slice.setStore(session.getStore())
                    .setHeld(item.getHeld(session))
                    .setMode(session.getMode())
                    .setHasAppliedDirectives(session.hasAppliedDirectives()));
        }
    }

    private void addBalance(Escrow escrow) {
        new BalanceViews(shard).findView(escrow).ifPresent(result::addBalances);
    }

    private LedgerSummary createSummary() {
        long overcommittedKeyCount = shard.watchedKeys
                        .getAll()
                        .filter(key -> !Keys.isItem(key) && table.get(key).isOvercommitted())
                        .count()
                + shard.overcommittedItems.refreshAndCount();
        OpenActions openActions = shard.records.actions.getOpenActions();
        return LedgerSummary.newBuilder()
                .setSettings(shard.settings.getValues())
                .setItemCount(table.getItemCount())
                .setAccountCount(table.getBalanceCount())
                .setCompensationCount(shard.records.compensations.getSize())
                .setOvercommittedKeyCount((int) overcommittedKeyCount)
                .setPendingActionCount(openActions.getPendingCount())
                .setInDoubtActionCount(openActions.getInDoubtCount())
                .setFailedActionCount(openActions.getUnresolvedFailureCount())
                .setMergedEntryCount(shard.workCounts.get(WorkCounts.Kind.MERGED_ENTRY))
                .setBorrowCount(shard.workCounts.get(WorkCounts.Kind.BORROW))
                .setGrantCount(shard.workCounts.get(WorkCounts.Kind.GRANT))
                .setRecallCount(shard.workCounts.get(WorkCounts.Kind.RECALL))
                .setVisitedStoreCount(shard.workCounts.get(WorkCounts.Kind.VISITED_STORE))
                .setRetainedSizeBytes(shard.sessions.getRetainedSizeBytes() + shard.sessions.getDirectiveSizeBytes())
                .setStateSizeBytes(table.getSizeBytes())
                .build();
    }
}
