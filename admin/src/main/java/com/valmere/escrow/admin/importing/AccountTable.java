package com.valmere.escrow.admin.importing;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Loyalty accounts with their opening points. Primitive columns hold 12 million of them in 550 MB. */
final class AccountTable implements ImportTable {
    private static final int NO_HOME_STORE = 0;

    private record Account(
            String account,
            long points,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int homeStore) {}

    private final KeyedRows rows = new KeyedRows("account");
    private final LongArrayList points = new LongArrayList();
    private final IntArrayList homeStores = new IntArrayList();
    private final IntArrayList extraFieldsHashes = new IntArrayList();
    private final RoundedNumbers roundedAccounts = new RoundedNumbers("account");
    private final IdentifierSeries series = new IdentifierSeries("account");

    private final IntPredicate isKnownStore;

    AccountTable(IntPredicate isKnownStore) {
        this.isKnownStore = isKnownStore;
    }

    /** The second header is that of {@code export accounts}. */
    @Override
    public List<List<String>> listHeaders() {
        return List.of(List.of("account", "points", "home_store"), List.of("account", "is_parked", "balance"));
    }

    @Override
    public void checkHeader(CsvHeader header) {
        for (int index : header.extraFieldIndexes()) {
            String fieldName = header.fieldNames().get(index);
            if (header.columns().contains("balance") && fieldName.matches("homestore|points")) {
                throw new InvalidRowException(
                        header.lineNumber(),
                        String.valueOf(index + 1),
                        fieldName,
                        "is not read from a file of 'escrow export accounts'. Remove the rows whose is_parked is true,"
                                + " and name the columns account, points and home_store.");
            }
        }
    }

    @Override
    public void addRow(CsvRow row) {
        String account = row.getIdentifier("account");
        if (!Keys.isValidAccount(account)) {
            throw row.createError("account", "must be 1 to " + Keys.MAX_ACCOUNT_LENGTH + " digits.");
        }
        roundedAccounts.addIdentifier(row, account);
        long key = Keys.ofAccount(account);
        boolean isExport = row.hasColumn("balance");
        if (isExport && !row.getText("is_parked").matches("(?i)false|0")) {
            throw row.createError(
                    "is_parked",
                    "must be false or 0. Remove a row that is true: it has points of an account that was never created.");
        }
        long rowPoints = row.getInteger(isExport ? "balance" : "points", 0, Limits.MAX_BALANCE);
        int homeStore = isExport || row.getText("home_store").isEmpty() ? NO_HOME_STORE : readHomeStore(row);

        int extraFieldsHash = row.hashExtraFields();
        IntPredicate isRepeatOf = rowIndex -> points.getLong(rowIndex) == rowPoints
                && homeStores.getInt(rowIndex) == homeStore
                && extraFieldsHashes.getInt(rowIndex) == extraFieldsHash;
        if (rows.addKey(key, row, isRepeatOf)) {
            points.add(rowPoints);
            homeStores.add(homeStore);
            extraFieldsHashes.add(extraFieldsHash);
            series.addRow(row, account, rowPoints);
        }
    }

    @Override
    public void finishRows(Consumer<InvalidRowException> errorHandler) {
        roundedAccounts.finishRows(errorHandler);
        series.finishRows(errorHandler);
    }

    @Override
    public int getRowCount() {
        return rows.getRowCount();
    }

    @Override
    public List<Record> listFirstRows(int limit) {
        return rows.streamIndexes().limit(limit).mapToObj(this::getRow).toList();
    }

    @Override
    public Stream<Record> streamPartition(int partition, int partitionCount) {
        return rows.streamPartitionIndexes(partition, partitionCount).mapToObj(this::getRow);
    }

    private Record getRow(int rowIndex) {
        return new Account(
                Keys.formatAccount(rows.getKey(rowIndex)), points.getLong(rowIndex), homeStores.getInt(rowIndex));
    }

    private int readHomeStore(CsvRow row) {
        int homeStore = (int) row.getInteger("home_store", 1, Limits.MAX_STORE_COUNT);
        if (!isKnownStore.test(homeStore)) {
            throw row.createError(
                    "home_store", "is not a store of this chain. Open it first, or leave the cell empty.");
        }
        return homeStore;
    }
}
