package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ImportAccounts;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.RecountView;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.hub.wire.StorePage;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A ledger with one shard and model stores. The item with key {@code n} has the sku {@code "item-n"}. */
final class ModelChain {
    static final Page FIRST_PAGE = Page.newBuilder().setLimit(10_000).build();

    final SimulatedDisk disk = new SimulatedDisk(0);
    final Ledger ledger;
    final List<ModelStore> stores;

    /** Ledgers that get every command that {@link #ledger} gets. */
    final List<Ledger> followers = new ArrayList<>();

    /** Runs the application of each command to {@link #ledger}. */
    BiFunction<LedgerCommand, Supplier<CommandResult>, CommandResult> commandRunner = (_, task) -> task.get();

    private final Set<ModelStore> cutStores = new HashSet<>();
    private long index;
    private long skippedTimeMs;
    private long lastCommandTimeMs;
    private int itemCount;

    ModelChain(int storeCount) {
        this(storeCount, FormatVersion.CURRENT);
    }

    ModelChain(int storeCount, int storeFormatVersion) {
        ledger = createLedger(storeCount, disk);
        stores = IntStream.rangeClosed(1, storeCount).mapToObj(ModelStore::new).toList();
        stores.forEach(store -> store.formatVersion = storeFormatVersion);
        runUntilConverged();
    }

    static Ledger createLedger(int storeCount, Disk disk) {
        return new Ledger(1, 1, storeCount, new RecordFile(disk, _ -> {}));
    }

    /** Returns a new ledger that has restored a snapshot of {@link #ledger}, with a copy of its disk. */
    Ledger restoreCopy() throws IOException {
        byte[] snapshot = serialize(ledger.captureSnapshot());
        Ledger copy = createLedger(0, disk.copy());
        copy.restoreSnapshot(new ByteArrayInputStream(snapshot));
        return copy;
    }

    static byte[] serialize(Snapshot snapshot) throws IOException {
        try (snapshot) {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            snapshot.writeTo(output);
            return output.toByteArray();
        }
    }

    ModelStore getStore(int number) {
        return stores.get(number - 1);
    }

    CommandResult apply(LedgerCommand.Builder builder) {
        CommandResult result = applyToLedgers(builder);
        stores.forEach(this::updateClock);
        return result;
    }

    private void updateClock(ModelStore store) {
        store.timeMs = lastCommandTimeMs + 1;
    }

    private CommandResult applyToLedgers(LedgerCommand.Builder builder) {
        index++;
        LedgerCommand command = builder.setFormatVersion(FormatVersion.CURRENT)
                .setTimeMs(index * 10 + skippedTimeMs)
                .build();
        lastCommandTimeMs = command.getTimeMs();
        followers.forEach(follower -> follower.apply(index, command.toByteString()));
        return commandRunner.apply(command, () -> ledger.apply(index, command));
    }

    void advanceClock(long durationMs) {
        skippedTimeMs += durationMs;
    }

    CommandResult mergeReport(Report report) {
        return apply(LedgerCommand.newBuilder().setMergeReport(report));
    }

    Reply createReply(ModelStore store) {
        return ledger.createReply(store.number, 0, Integer.MAX_VALUE).build();
    }

    void applyTick() {
        apply(LedgerCommand.newBuilder().setTick(Tick.getDefaultInstance()));
    }

    long importItem(long stock) {
        apply(LedgerCommand.newBuilder()
                .setImportItems(ImportItems.newBuilder()
                        .addRows(ImportItems.Row.newBuilder()
                                .setSku("item-" + itemCount)
                                .setStock(stock))));
        return itemCount++;
    }

    /** Creates an item whose whole stock lies evenly in the live stores. */
    long addEvenlySplitItem(long stock) {
        long key = importItem(0);
        apply(LedgerCommand.newBuilder()
                .setAdjustItem(createAdjustment(key, stock, "launch-" + key).setIsEvenAllocation(true)));
        runUntilConverged();
        return key;
    }

    /** Creates an item, and delivers one quantity to each store from the first on. */
    long addDeliveredItem(long... quantities) {
        long key = importItem(0);
        runUntilConverged();
        for (int i = 0; i < quantities.length; i++) {
            stores.get(i).credit(key, quantities[i], true);
        }
        runUntilConverged();
        return key;
    }

    CommandResult importStock(int store, long key, long quantity) {
        return apply(LedgerCommand.newBuilder()
                .setImportStock(ImportStock.newBuilder()
                        .addStores(store)
                        .addSkus("item-" + key)
                        .addQuantities(quantity)));
    }

    void setOversellLimit(long key, long limit) {
        apply(LedgerCommand.newBuilder()
                .setPutItem(PutItem.newBuilder().setSku("item-" + key).setOversellLimit(limit)));
    }

    void setBlocked(long key, boolean isBlocked) {
        apply(LedgerCommand.newBuilder()
                .setPutItem(PutItem.newBuilder().setSku("item-" + key).setBlocked(isBlocked)));
    }

    /** Merges a borrow of {@code store} for which no sale waits. */
    void borrowWithoutSale(ModelStore store, long key, long quantity) {
        mergeReport(store.createReport(Integer.MAX_VALUE).toBuilder()
                .addBorrows(Borrow.newBuilder().setKey(key).setQuantity(quantity))
                .build());
    }

    /** Restarts {@code store}, whose events must all be merged, without slices or items. */
    void repairStore(ModelStore store) {
        expireSession(store);
        Report finalReport = store.createReport(0);
        long epoch = finalReport.getEpoch() + 1;
        CommandResult result = apply(LedgerCommand.newBuilder()
                .setRebuildStore(RebuildStore.newBuilder()
                        .setFinalReport(finalReport)
                        .setRestartPoint(RestartPoint.newBuilder()
                                .setTarget(RestartPoint.Target.TARGET_RUNNING_STORE)
                                .setPosition(finalReport.getEndPosition())
                                .setArchivedPosition(finalReport.getEndPosition())
                                .setEpoch(epoch))));
        assertThat(result.getStatus()).isEqualTo(CommandResult.Status.STATUS_OK);
        store.restartInEpoch(epoch);
    }

    /** Like {@link #runUntilConverged}, but also outlasts the holds of borrows, and the passes that follow them. */
    void runUntilIdle() {
        for (int i = 0; i < 3; i++) {
            runUntilConverged();
        }
        assertThat(ledger.needsTick()).as("rebalancing has ended").isFalse();
    }

    CommandResult importAccount(long key, long points, int homeStore) {
        return apply(LedgerCommand.newBuilder()
                .setImportAccounts(ImportAccounts.newBuilder()
                        .addKeys(key)
                        .addPoints(points)
                        .addHomeStores(homeStore)));
    }

    CommandResult adjustStock(long key, long quantity, String idempotencyKey) {
        return apply(LedgerCommand.newBuilder().setAdjustItem(createAdjustment(key, quantity, idempotencyKey)));
    }

    CommandResult reverseAdjustment(long key, String originalKey, String idempotencyKey) {
        return apply(LedgerCommand.newBuilder()
                .setAdjustItem(createAdjustment(key, 0, idempotencyKey).setReverses(originalKey)));
    }

    CommandResult adjustStockAt(long key, long quantity, String idempotencyKey, long effectiveAtMs) {
        return apply(LedgerCommand.newBuilder()
                .setAdjustItem(createAdjustment(key, quantity, idempotencyKey).setEffectiveAtMs(effectiveAtMs)));
    }

    void expireSession(ModelStore store) {
        apply(LedgerCommand.newBuilder().setExpireSession(getSessionEpoch(store)));
    }

    void allowReclaim(ModelStore store) {
        apply(LedgerCommand.newBuilder().setAllowReclaim(getSessionEpoch(store)));
    }

    /** Drops the store's traffic, before either side has noticed. */
    void dropTraffic(ModelStore store) {
        cutStores.add(store);
    }

    /** Cuts the store off for longer than the reclaim delay. */
    void cutStore(ModelStore store) {
        dropTraffic(store);
        store.expireLease();
        expireSession(store);
        allowReclaim(store);
    }

    void restoreTraffic(ModelStore store) {
        cutStores.remove(store);
    }

    void healStore(ModelStore store) {
        restoreTraffic(store);
        runUntilConverged();
    }

    /** Sells one basket, with a borrow if needed, and returns whether it was accepted. */
    boolean sellUnits(ModelStore store, long key, long quantity) {
        long before = store.balanceChanges.getOrDefault(key, 0L);
        store.spendOrBorrow(key, quantity);
        runUntilConverged();
        return store.balanceChanges.getOrDefault(key, 0L) < before;
    }

    /** Lets {@code seller} sell goods of cut-off {@code holder}, which counts 0. That loss cannot be their handover. The caller heals it. */
    void sellAndLoseGoods(ModelStore holder, ModelStore seller, long key, long quantity) {
        setOversellLimit(key, 2 * quantity);
        cutStore(holder);
        assertThat(sellUnits(seller, key, quantity)).isTrue();
        holder.count(key, 0);
    }

    void exchangeMessages(ModelStore store) {
        runRoundTrip(store);
        stores.forEach(this::updateClock);
    }

    /** Updates only the clock of {@code store}, so that a round of all stores takes linear time. */
    void runRoundTrip(ModelStore store) {
        Reply reply = ledger.createReply(store.number, 0, 0).build();
        if (reply.hasResetRequest()) {
            applyToLedgers(LedgerCommand.newBuilder().setMergeReport(store.createReset(reply)));
        }
        store.beginRecovery();
        applyToLedgers(LedgerCommand.newBuilder().setMergeReport(store.createReport(Integer.MAX_VALUE)));
        updateClock(store);
        store.applyReply(createReply(store));
    }

    /** Like {@link #runUntilIdle}, but only the stores with a pending directive report. */
    void runDirectivesUntilIdle() {
        for (boolean isIdle = false; !isIdle; ) {
            isIdle = !ledger.needsTick();
            for (ModelStore store : stores) {
                SessionView session = ledger.getSession(store.number);
                if (!cutStores.contains(store) && session.getLastDirective() > session.getAppliedDirective()) {
                    store.applyReply(createReply(store));
                    runRoundTrip(store);
                    isIdle = false;
                }
            }
            if (ledger.needsTick()) {
                applyToLedgers(LedgerCommand.newBuilder().setTick(Tick.getDefaultInstance()));
            }
        }
    }

    /** Runs enough round trips and ticks for any borrow or recovery to end. */
    void runUntilConverged() {
        for (int round = 0; round < 16; round++) {
            stores.stream().filter(store -> !cutStores.contains(store)).forEach(this::runRoundTrip);
            if (ledger.needsTick()) {
                applyTick();
            }
        }
        stores.forEach(this::updateClock);
    }

    ItemView getItem(long key) {
        return ledger.query(LedgerQuery.newBuilder().setGetItem("item-" + key).build())
                .getItems(0);
    }

    List<SliceView> getSlices(long key) {
        return ledger.query(
                        LedgerQuery.newBuilder().setGetItemSlices("item-" + key).build())
                .getSlicesList();
    }

    BalanceView getBalance(long key) {
        return ledger.query(LedgerQuery.newBuilder().setGetBalance(key).build()).getBalances(0);
    }

    List<Adjustment> listAdjustments() {
        return ledger.query(LedgerQuery.newBuilder().setListFeed(FIRST_PAGE).build()).getFeedEntriesList().stream()
                .filter(FeedEntry::hasAdjustment)
                .map(FeedEntry::getAdjustment)
                .toList();
    }

    List<RecountView> listRecounts() {
        return ledger.query(LedgerQuery.newBuilder()
                        .setListRecounts(StorePage.newBuilder().setPage(FIRST_PAGE))
                        .build())
                .getRecountsList();
    }

    List<Compensation> getCompensations() {
        return ledger.query(LedgerQuery.newBuilder()
                        .setListCompensations(FIRST_PAGE)
                        .build())
                .getCompensationsList();
    }

    private static Adjustment.Builder createAdjustment(long key, long quantity, String idempotencyKey) {
        return Adjustment.newBuilder()
                .setSku("item-" + key)
                .setQuantity(quantity)
                .setIdempotencyKey(idempotencyKey);
    }

    private SessionEpoch.Builder getSessionEpoch(ModelStore store) {
        return SessionEpoch.newBuilder()
                .setStore(store.number)
                .setEpoch(ledger.getSession(store.number).getEpoch());
    }
}
