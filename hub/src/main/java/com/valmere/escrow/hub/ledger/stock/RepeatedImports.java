package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.ledger.session.RestoreEvidence;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.AddImportDependencies;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ImportStock;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.MergedStockRecord;
import com.valmere.escrow.hub.wire.StageSalvage;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.ReplacedRecords;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Gives an import that is repeated after a restore its original effect, although the shard lacks the operations that preceded it. */
public final class RepeatedImports {
    /** Stands for the store of a product row or an account row. */
    private static final int NO_STORE = 0;

    private final EscrowTable table;
    private final Catalog catalog;
    private final Sessions sessions;
    private final Restores restores;
    private final RestoreEvidence restoreEvidence;
    private final BiConsumer<Intent, Session> accountCreator;
    /** By store and item. Each has one row. */
    private final RecordTable<ReplacedRecords> replacedRecords;
    /** By store and item. */
    private final RecordTable<MergedStockRecord> mergedRecords;
    /** By store and item: the merged position of each stock row that followed a restart point. */
    private final RecordTable<EventStamp> rowPositions;
    /** The keys of the rows whose effect may differ from the original one, and of {@link #markSalvagedItems}. No set is empty. */
    private final SortedMap<Integer, LongSet> uncertainKeysByStore = new TreeMap<>();

    public RepeatedImports(
            EscrowTable table,
            Catalog catalog,
            Sessions sessions,
            Restores restores,
            RestoreEvidence restoreEvidence,
            BiConsumer<Intent, Session> accountCreator,
            RecordFile file) {
        this.table = table;
        this.catalog = catalog;
        this.sessions = sessions;
        this.restores = restores;
        this.restoreEvidence = restoreEvidence;
        this.accountCreator = accountCreator;
        this.replacedRecords = new RecordTable<>(file, "replaced", ReplacedRecords.parser());
        this.mergedRecords = new RecordTable<>(file, "merged-stock", MergedStockRecord.parser());
        this.rowPositions = new RecordTable<>(file, "row-positions", EventStamp.parser());
    }

    /** Returns the result of an import of products, stock or accounts that must wait for the stores' dependencies. */
    public Optional<CommandResult.Builder> findRefusal(BooleanSupplier dependsOnStores) {
        if (!restoreEvidence.mayAwaitFirstDependencies() || !dependsOnStores.getAsBoolean()) {
            return Optional.empty();
        }
        if (restoreEvidence.awaitsFirstDependencies()) {
            return Optional.of(
                    Results.ofConflict("the hubs were restored, and lack operations on which an import depends;"
                            + " run 'escrow store resync --catalog-only', and then repeat the import"));
        }
        return Optional.of(Results.of(CommandResult.Status.STATUS_UNAVAILABLE)
                .setDetail("the hubs were restored or moved, and apply no import until the stores have reported"));
    }

    public boolean hasUnexaminedStore(ImportStock command) {
        return command.getStoresList().stream()
                .anyMatch(Set.copyOf(restoreEvidence.listStoresWithUnknownSignups())::contains);
    }

    /** Must precede {@code command}. Finds the records that its rows originally replaced at stores which never received them. */
    public void prepareStockRows(ImportStock command) {
        recordRowPositions(command);
        if (!restores.hasRestore()) {
            return;
        }
        Set<Integer> unexaminedStores = Set.copyOf(restoreEvidence.listStoresWithUnknownSignups());
        for (int row = 0; row < command.getSkusCount(); row++) {
            Session session = sessions.find(command.getStores(row));
            Item item = catalog.findItem(command.getSkus(row));
            if (session == null
                    || item == null
                    || !restores.isReplaying(session.getStore())
                    || item.isCountedBy(session)) {
                continue;
            }
            if (unexaminedStores.contains(session.getStore())
                    || inferReplacedRecord(item, session, command.getQuantities(row))) {
                markUncertain(session.getStore(), item.getKey());
            }
        }
    }

    /**
     * Returns whether the store's record lacks the row of {@code quantity} at the backup's position. If it has no correction at all, the row
     * followed all operations that the store knows to be merged. The shard may have merged further ones, whose acknowledgement was lost.
     */
    private boolean inferReplacedRecord(Item item, Session session, long quantity) {
        MergedStockRecord merged = mergedRecords.find(formatKey(session, item.getKey()));
        if (merged == null) {
            return false;
        }
        long stockWithoutOperations = merged.getStock() - merged.getChange();
        // A store keeps no replaced record for the row of an item that it did not carry.
        if (stockWithoutOperations == quantity && !item.isCarriedBy(session)) {
            return false;
        }
        // Below version 3, a received row that equalled the record left no correction either.
        if (stockWithoutOperations == quantity && merged.getMayBackupPrecedeUpgrade()) {
            return true;
        }
        // A restart since the backup has replaced the records, so they do not show whether the store had received the
        // row.
        if (stockWithoutOperations == item.getStock(session)
                && merged.getPosition() > session.getMergedPosition()
                && Generations.isSameGeneration(merged.getPosition(), session.getMergedPosition())) {
            putReplacedRecord(session, item.getKey(), merged.getStock(), merged.getPosition());
        }
        return true;
    }

    private void putReplacedRecord(Session session, long key, long stock, long position) {
        replacedRecords.put(
                formatKey(session, key),
                ReplacedRecords.newBuilder()
                        .setPosition(position)
                        .addKeys(key)
                        .addStocks(stock)
                        .build());
    }

    private void recordRowPositions(ImportStock command) {
        for (int row = 0; row < command.getSkusCount(); row++) {
            Session session = sessions.find(command.getStores(row));
            if (session == null || !restoreEvidence.mayHaveLostLog(session)) {
                continue;
            }
            Item item = catalog.findItem(command.getSkus(row));
            if (item != null && !item.isCountedBy(session)) {
                rowPositions.put(
                        formatKey(session, item.getKey()),
                        EventStamp.newBuilder()
                                .setPosition(session.getMergedPosition())
                                .build());
            }
        }
    }

    /** Marks the items of {@code command} whose salvaged operations pruned history or a later generation's stock row may already reflect. */
    public void markSalvagedItems(Session session, StageSalvage command) {
        LongSet uncertainKeys = new LongOpenHashSet(command.getUncertainItemKeysList());
        long generation = Generations.getGeneration(command.getFirstMissingPosition());
        for (long key : command.getItemKeysList()) {
            if (!Keys.isItem(key) || !table.isValidKey(key)) {
                continue;
            }
            EventStamp row = rowPositions.find(formatKey(session, key));
            if (uncertainKeys.contains(key)
                    || (row != null && Generations.getGeneration(row.getPosition()) > generation)) {
                markUncertain(session.getStore(), key);
            }
        }
    }

    private void markUncertain(int store, long key) {
        uncertainKeysByStore.computeIfAbsent(store, _ -> new LongOpenHashSet()).add(key);
    }

    /** Records that the store of {@code session} has counted {@code item} since its resync. */
    public void confirmStockRow(Item item, Session session) {
        LongSet keys = uncertainKeysByStore.get(session.getStore());
        if (keys != null && keys.remove(item.getKey()) && keys.isEmpty()) {
            confirmStockRows(session.getStore());
        }
    }

    /** Records that no stock row of {@code store} is uncertain. */
    public void confirmStockRows(int store) {
        uncertainKeysByStore.remove(store);
    }

    public IntStream streamUncertainItemIndexes() {
        return streamUncertainKeys().filter(Keys::isItem).mapToInt(key -> ((Item) table.get(key)).getIndex());
    }

    public List<String> listUncertainAccounts() {
        return streamUncertainKeys()
                .filter(Keys::isAccount)
                .mapToObj(Keys::formatAccount)
                .toList();
    }

    private LongStream streamUncertainKeys() {
        return uncertainKeysByStore.values().stream()
                .flatMapToLong(LongSet::longStream)
                .distinct()
                .sorted();
    }

    public void saveTo(LedgerImage.Builder image) {
        uncertainKeysByStore.forEach((store, keys) -> keys.longStream()
                .sorted()
                .forEach(image.addUncertainRowsBuilder().setStore(store)::addKeys));
    }

    public void restoreFrom(LedgerImage image) {
        image.getUncertainRowsList()
                .forEach(rows -> uncertainKeysByStore.put(rows.getStore(), new LongOpenHashSet(rows.getKeysList())));
    }

    public CommandResult.Builder addDependencies(AddImportDependencies command) {
        if (command.getStore() == NO_STORE) {
            // An empty command announces a resync that recreates an item.
            restoreEvidence.recordResyncStart();
            return Results.ofOk();
        }
        Session session = sessions.find(command.getStore());
        if (session == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        for (long key : command.getSignupKeysList()) {
            if (Keys.isAccount(key) && table.isValidKey(key)) {
                Escrow account = table.find(key);
                if (account != null && account.getImported() != 0) {
                    markUncertain(NO_STORE, key);
                }
                accountCreator.accept(Intent.newBuilder().setKey(key).build(), session);
            }
        }
        for (ReplacedRecords rows : command.getReplacedRecordsList()) {
            for (int index = 0; index < rows.getKeysCount(); index++) {
                long key = rows.getKeys(index);
                if (Keys.isItem(key) && table.isValidKey(key) && rows.getPosition() > session.getMergedPosition()) {
                    putReplacedRecord(session, key, rows.getStocks(index), rows.getPosition());
                }
            }
        }
        for (MergedStockRecord merged : command.getMergedRecordsList()) {
            if (Keys.isItem(merged.getKey())
                    && table.isValidKey(merged.getKey())
                    && table.get(merged.getKey()) instanceof Item item
                    && !item.isCountedBy(session)) {
                mergedRecords.put(formatKey(session, merged.getKey()), merged);
            }
        }
        for (long key : command.getFirstQuantityKeysList()) {
            if (Keys.isItem(key) && table.isValidKey(key)) {
                Escrow item = table.get(key);
                if (item.hasFlag(Escrow.Flag.IMPORTED) && item.getImported() != 0) {
                    // The product row was repeated before this store was reached.
                    markUncertain(NO_STORE, key);
                }
                item.setFlag(Escrow.Flag.FIRST_QUANTITY_FROM_STORE, true);
            }
        }
        if (command.hasLastVersion1Position()) {
            restoreEvidence.recordCopiedDependencies(
                    command.getStore(), command.getLastVersion1Position(), command.getLastVersion1TimeMs());
        }
        return Results.ofOk();
    }

    /** Has the store of {@code session} remember that it gave {@code item} its first quantity, after which no product row applies. */
    public static void recordFirstQuantity(Item item, Session session) {
        item.setFlag(Escrow.Flag.FIRST_QUANTITY_FROM_STORE, true);
        if (session.hasStockRecords() && !session.isRetiring()) {
            session.getDirectives()
                    .addRecordCorrection(item.getKey(), session.getMergedPosition(), 0, 0)
                    .addFirstQuantityKeys(item.getKey());
        }
    }

    /** Returns whether the store of {@code session} was upgraded from version 1 after the backup. */
    boolean hasUpgradedStore(Session session) {
        return restoreEvidence.hasStockRecords(session.getStore());
    }

    /** Returns the record that the original row has replaced, if the shard has yet to merge the store up to that row. */
    OptionalLong findReplacedRecord(Item item, Session session) {
        ReplacedRecords row = restores.isReplaying(session.getStore())
                ? replacedRecords.find(formatKey(session, item.getKey()))
                : null;
        return row != null && row.getPosition() > session.getMergedPosition()
                ? OptionalLong.of(row.getStocks(0))
                : OptionalLong.empty();
    }

    private static String formatKey(Session session, long itemKey) {
        return session.getStore() + "/" + itemKey;
    }
}
