package com.valmere.escrow.cluster.importing;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Loyalty accounts with their opening points. Primitive columns hold 12 million of them in 500 MB. */
final class AccountTable implements ImportTable {
    private static final int NO_HOME_STORE = 0;

    private record Account(
            String account,
            long points,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int homeStore) {}

    private final LongArrayList keys = new LongArrayList();
    private final LongArrayList points = new LongArrayList();
    private final IntArrayList homeStores = new IntArrayList();
    private final IntArrayList lineNumbers = new IntArrayList();
    private final Long2IntOpenHashMap rowIndexesByKey = new Long2IntOpenHashMap();

    private final IntPredicate isKnownStore;

    AccountTable(IntPredicate isKnownStore) {
        this.isKnownStore = isKnownStore;
        rowIndexesByKey.defaultReturnValue(-1);
    }

    @Override
    public List<String> getColumns() {
        return List.of("account", "points", "home_store");
    }

    @Override
    public boolean addRow(CsvRow row) {
        String account = row.getIdentifier("account");
        if (!Keys.isValidAccount(account)) {
            throw row.createError("account", "must be 1 to " + Keys.MAX_ACCOUNT_LENGTH + " digits.");
        }
        long key = Keys.ofAccount(account);
        long rowPoints = row.getInteger("points", 0, Limits.MAX_BALANCE);
        int homeStore = row.getText("home_store").isEmpty()
                ? NO_HOME_STORE
                : (int) row.getInteger("home_store", 1, Limits.MAX_STORE_COUNT);
        if (homeStore != NO_HOME_STORE && !isKnownStore.test(homeStore)) {
            throw row.createError(
                    "home_store", "is not a store of this chain. Open it first, or leave the cell empty.");
        }

        int firstIndex = rowIndexesByKey.putIfAbsent(key, keys.size());
        if (firstIndex >= 0) {
            if (points.getLong(firstIndex) != rowPoints || homeStores.getInt(firstIndex) != homeStore) {
                throw row.createConflictError("account", lineNumbers.getInt(firstIndex));
            }
            return false;
        }
        keys.add(key);
        points.add(rowPoints);
        homeStores.add(homeStore);
        lineNumbers.add(Math.toIntExact(row.getLineNumber()));
        return true;
    }

    @Override
    public int getRowCount() {
        return keys.size();
    }

    @Override
    public Record getRow(int rowIndex) {
        return new Account(
                Keys.formatAccount(keys.getLong(rowIndex)), points.getLong(rowIndex), homeStores.getInt(rowIndex));
    }

    @Override
    public int getShard(int rowIndex, int shardCount) {
        return Keys.getShard(keys.getLong(rowIndex), shardCount);
    }
}
